"""When `close()` of the Java client returns, the futures of its calls must be complete.

With --control, the program waits for each future before `close()`.
"""

import os
import pathlib
import subprocess

from case_support import IS_CONTROL, run_case
from clients_support import start_cluster

REQUIREMENTS = ["java"]
CLIENT_COUNT = 100
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        int incompleteCount = 0;
        for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
            CompletableFuture<Outcome> payment;
            try (Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1]).build()) {
                payment = client.submitAsync(Operation.createTransfer(1, 2, 1));
                if (Boolean.parseBoolean(arguments[3])) {
                    payment.get();
                }
            }
            incompleteCount += payment.isDone() ? 0 : 1;
        }
        System.out.println(incompleteCount);
    }
}
"""


def find_faults(is_control):
    jar_path = os.path.abspath(os.environ["ATTESTLOG_JAR"])
    with start_cluster() as status:
        pathlib.Path("Scenario.java").write_text(PROGRAM)
        command = ["java", "-Djava.io.tmpdir=" + os.getcwd(), "-cp", jar_path, "Scenario.java"]
        arguments = [status["gateway_url"], status["token"], str(CLIENT_COUNT), str(is_control)]
        incomplete_count = int(subprocess.check_output(command + arguments, timeout=90))
    return [f"{incomplete_count} of {CLIENT_COUNT} futures were incomplete after close()"] if incomplete_count else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
