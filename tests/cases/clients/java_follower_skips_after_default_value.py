"""The Java follower must deliver every entry, also if the caller bounds a read with `completeOnTimeout`.

With --control, the same program bounds the read with `orTimeout` and maps the exception to the same default value.
"""

import json
import os
import pathlib
import subprocess

from case_support import IS_CONTROL, run_case
from clients_support import start_cluster

REQUIREMENTS = ["java"]
PAYMENT_COUNT = 60
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1]).build();
        int paymentCount = Integer.parseInt(arguments[2]);
        boolean isControl = Boolean.parseBoolean(arguments[3]);
        FutureTask<Void> payments = new FutureTask<>(() -> {
            for (int index = 0; index < paymentCount; index++) {
                client.submit(Operation.createTransfer(1, 2, 1));
                Thread.sleep(index * 37 % 200);
            }
            return null;
        });
        new Thread(payments).start();

        LogFollower follower = client.followLog(Cursor.atPosition(0));
        List<Long> positions = new CopyOnWriteArrayList<>();
        int cancellationCount = 0;
        while (!payments.isDone()) {
            CompletableFuture<LogFollower.Batch> read;
            try {
                read = follower.readBatchAsync();
            } catch (CancellationException error) {
                cancellationCount++;
                continue;
            }
            read = isControl
                    ? read.orTimeout(100, TimeUnit.MILLISECONDS).exceptionally(error -> null)
                    : read.completeOnTimeout(null, 100, TimeUnit.MILLISECONDS);
            read.thenAccept(batch -> {
                if (batch == null) {
                    LockSupport.parkNanos(20_000_000); // Stands for a flush or a heartbeat while the log is idle.
                } else {
                    batch.entries().forEach(entry -> positions.add(entry.position()));
                }
            }).get();
        }
        payments.get();
        long lastPosition = client.submit(Operation.createTransfer(1, 2, 1)).entry().orElseThrow().position();
        while (!positions.contains(lastPosition)) {
            follower.readBatch().entries().forEach(entry -> positions.add(entry.position()));
        }
        System.out.println(List.of(positions, cancellationCount));
    }
}
"""


def find_faults(is_control):
    jar_path = os.path.abspath(os.environ["ATTESTLOG_JAR"])
    with start_cluster() as status:
        pathlib.Path("Scenario.java").write_text(PROGRAM)
        command = ["java", "-Djava.io.tmpdir=" + os.getcwd(), "-cp", jar_path, "Scenario.java"]
        arguments = [status["gateway_url"], status["token"], str(PAYMENT_COUNT), str(is_control)]
        positions, cancellation_count = json.loads(subprocess.check_output(command + arguments, timeout=90))
    faults = [f"readBatchAsync threw CancellationException {cancellation_count} times"] if cancellation_count else []
    if positions != list(range(positions[-1] + 1)):
        missing_positions = sorted(set(range(positions[-1])) - set(positions))
        faults.append(
            f"the follower delivered {len(positions)} of {positions[-1] + 1} entries, and skipped {missing_positions}"
        )
    return faults


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
