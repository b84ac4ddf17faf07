import io.attestlog.*;
import java.nio.file.Path;
import java.util.List;

/** Pays without and with a key, and prints each status and the time of its id. Arguments: the genesis file, the key. */
public class Payments {
    public static void main(String[] arguments) throws Exception {
        try (Client client = Client.builder(Genesis.loadFile(Path.of(arguments[0])))
                .gateways(List.of(System.getenv("GATEWAY_URL")), System.getenv("GATEWAY_TOKEN"))
                .build()) {
            for (String key : new String[] {null, arguments[1]}) {
                Operation transfer = Operation.createTransfer(3, 4, 1);
                Outcome outcome =
                        key == null ? client.submit(transfer) : client.submitWithKey(key, List.of(transfer)).get(0);
                System.out.println(outcome.status() + " " + (transfer.id().getMostSignificantBits() >>> 16));
            }
        }
    }
}
