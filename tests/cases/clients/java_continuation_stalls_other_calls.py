"""With the Java client's default executor, one continuation that blocks must not stall another call.

The JVM sees two processors, as in a small container. With --control it sees four.
"""

import os
import pathlib
import subprocess

from case_support import IS_CONTROL, run_case
from clients_support import start_cluster

REQUIREMENTS = ["java"]
TIMEOUT_MS = 2000
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;

public class Scenario {
    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        Client client = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1])
                .timeout(Duration.ofMillis(Long.parseLong(arguments[2]))).build();
        CountDownLatch continuationStart = new CountDownLatch(1);
        Thread mainThread = Thread.currentThread();
        Runnable continuation = () -> {
            if (Thread.currentThread() == mainThread) {
                return;
            }
            continuationStart.countDown();
            try {
                Thread.sleep(8000); // Stands for a slow database call.
            } catch (InterruptedException interruption) {
                throw new IllegalStateException(interruption);
            }
        };
        do {
            client.submitAsync(Operation.createTransfer(1, 2, 1)).thenRun(continuation);
        } while (!continuationStart.await(3, java.util.concurrent.TimeUnit.SECONDS));
        long startNanos = System.nanoTime();
        CountDownLatch completion = new CountDownLatch(1);
        client.submitAsync(Operation.createTransfer(3, 4, 1)).thenRun(completion::countDown);
        completion.await();
        System.out.println((System.nanoTime() - startNanos) / 1_000_000);
    }
}
"""


def find_faults(is_control):
    jar_path = os.path.abspath(os.environ["ATTESTLOG_JAR"])
    with start_cluster() as status:
        pathlib.Path("Scenario.java").write_text(PROGRAM)
        options = [f"-XX:ActiveProcessorCount={4 if is_control else 2}", "-Djava.io.tmpdir=" + os.getcwd()]
        arguments = ["-cp", jar_path, "Scenario.java", status["gateway_url"], status["token"], str(TIMEOUT_MS)]
        duration_ms = int(subprocess.check_output(["java", *options, *arguments], timeout=90))
    return (
        [f"another call took {duration_ms} ms, with a timeout of {TIMEOUT_MS} ms"]
        if duration_ms > 2 * TIMEOUT_MS
        else []
    )


if __name__ == "__main__":
    run_case(lambda: find_faults(IS_CONTROL))
