import io.attestlog.*;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ExecutionException;

/** Runs the commands of the shared client suite with the Java client. clients/tests/drivers.py defines them. */
public final class SuiteDriver {
    private final List<Client> clients = new ArrayList<>();
    private final List<ProofVerifier> verifiers = new ArrayList<>();

    public static void main(String[] arguments) throws Throwable {
        SuiteDriver driver = new SuiteDriver();
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = input.readLine()) != null; ) {
            try {
                try {
                    System.out.println("ok\t" + String.join("\t", driver.runCommand(line.split("\t", -1))));
                } catch (ExecutionException error) {
                    throw error.getCause();
                }
            } catch (IllegalArgumentException error) {
                System.out.println("invalid\t" + error.getMessage());
            } catch (AttestlogException error) {
                String name = error.getClass().getSimpleName().replace("Log", "").toLowerCase(Locale.ROOT);
                System.out.println(name + "\t" + error.getMessage());
            }
        }
    }

    private List<String> runCommand(String[] fields) throws Exception {
        if (fields[0].equals("open")) {
            Genesis genesis = Genesis.parseJson(fields[1]);
            genesis = fields[7].isEmpty() ? genesis : genesis.withEpochProofs(HexFormat.of().parseHex(fields[7]));
            genesis = fields[8].isEmpty() ? genesis : genesis.withCheckpoint(fields[8]);
            ClientBuilder builder = Client.builder(genesis);
            builder.gateways(splitUrls(fields[2]), fields[3]).nodes(splitUrls(fields[4]), fields[5]);
            String[] signer = fields[6].split(":");
            if (signer.length == 2) {
                builder.signer(new Signer(HexFormat.of().parseHex(signer[1]), Integer.parseInt(signer[0])));
            }
            clients.add(builder.build());
            verifiers.add(new ProofVerifier(genesis));
            return List.of(String.valueOf(clients.size() - 1));
        }
        int index = Integer.parseInt(fields[1]);
        Client client = clients.get(index).withTimeout(Duration.ofMillis(Long.parseLong(fields[2])));
        return switch (fields[0]) {
            case "submit" -> describeOutcomes(fields[4].isEmpty()
                    ? client.submitAsync(Operation.deserializeOperations(fields[3])).get()
                    : client.submitWithKey(fields[4], Operation.deserializeOperations(fields[3])));
            case "look_up" -> describeOutcomes(client.lookUpOperations(Operation.deserializeOperations(fields[3])));
            case "read_balance" -> List.of(client.readAccount(Long.parseUnsignedLong(fields[3]))
                    .map(account -> account.balance().toString()).orElse(""));
            case "verify_receipt" -> List.of(String.valueOf(
                    verifiers.get(index).verifyReceipt(HexFormat.of().parseHex(fields[3]), null).position()));
            case "renew_receipt" -> List.of(
                    HexFormat.of().formatHex(client.renewReceipt(HexFormat.of().parseHex(fields[3]))));
            case "get_trust" -> List.of(HexFormat.of().formatHex(client.epochProofs()), client.checkpoint());
            case "follow" -> followLog(client.followLog(Cursor.deserialize(fields[3])), Integer.parseInt(fields[4]));
            default -> throw new IllegalStateException("unknown command " + fields[0]);
        };
    }

    private static List<String> followLog(LogFollower follower, int entryCount) throws Exception {
        List<String> reply = new ArrayList<>(List.of(""));
        for (int pollCount = 0; reply.size() <= entryCount; pollCount++) {
            LogFollower.Batch batch = pollCount % 2 == 0 ? follower.readBatchAsync().get() : follower.readBatch();
            reply.set(0, batch.cursor().serialize());
            batch.entries().forEach(entry -> reply.add(String.valueOf(entry.position())));
        }
        return reply;
    }

    private static List<String> splitUrls(String urls) {
        return urls.isEmpty() ? List.of() : List.of(urls.split(" "));
    }

    private static List<String> describeOutcomes(List<Outcome> outcomes) {
        return outcomes.stream().map(outcome -> String.join(",",
                outcome.id().toString(),
                outcome.status().name().toLowerCase(Locale.ROOT),
                outcome.reason().orElse(""),
                outcome.entry().map(entry -> String.valueOf(entry.position())).orElse(""),
                outcome.receipt().map(HexFormat.of()::formatHex).orElse(""))).toList();
    }
}
