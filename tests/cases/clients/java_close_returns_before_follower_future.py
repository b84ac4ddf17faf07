"""When `close()` of the Java client returns, the future of `readBatchAsync` must be complete.

With --control, the program waits for each future before `close()`.
"""

import os
import pathlib
import subprocess

from case_support import IS_CONTROL, run_case
from clients_support import start_cluster

REQUIREMENTS = ["java"]
CLIENT_COUNT = 3000
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        int incompleteCount = 0;
        long deadline = System.nanoTime() + 10_000_000_000L;
        for (int index = 0; index < Integer.parseInt(arguments[2]) && System.nanoTime() < deadline; index++) {
            CompletableFuture<LogFollower.Batch> batch;
            try (Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1]).build()) {
                if (index == 0) {
                    client.submit(Operation.createTransfer(1, 2, 1));
                }
                batch = client.followLog(Cursor.atPosition(0)).readBatchAsync();
                if (Boolean.parseBoolean(arguments[3])) {
                    batch.get();
                }
            }
            incompleteCount += batch.isDone() ? 0 : 1;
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
    return ["a follower's future was incomplete after close()"] if incomplete_count else []


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
