"""`close()` of the Java client must leave the continuations to the executor that the caller has set.

The executor has one thread, and each continuation takes 20 ms to store its outcome. The program closes the client,
shuts the executor down, waits for its termination, and counts the stored outcomes. With --control, it waits for the
continuations before `close()`.
"""

import os
import pathlib
import subprocess

from case_support import IS_CONTROL, run_case
from clients_support import start_cluster

REQUIREMENTS = ["java"]
PAYMENT_COUNT = 200
PROGRAM = """
import io.attestlog.*;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicInteger;

public class Scenario {
    static final AtomicInteger foreignCount = new AtomicInteger(), runningCount = new AtomicInteger(),
            maxRunningCount = new AtomicInteger(), storedCount = new AtomicInteger();

    static synchronized void storeOutcome() {
        try {
            Thread.sleep(20);
        } catch (InterruptedException error) {
            throw new IllegalStateException(error);
        }
        storedCount.incrementAndGet();
    }

    public static void main(String[] arguments) throws Exception {
        Genesis genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        ExecutorService executor = Executors.newSingleThreadExecutor(task -> new Thread(task, "store"));
        ClientBuilder builder = Client.builder(genesis).gateways(List.of(arguments[0]), arguments[1]);
        try (Client client = builder.executor(executor).build()) {
            // Holds the executor until every continuation is attached.
            CountDownLatch attached = new CountDownLatch(1);
            executor.submit(() -> { attached.await(); return null; });
            List<CompletableFuture<?>> continuations = new ArrayList<>();
            for (int index = 0; index < Integer.parseInt(arguments[2]); index++) {
                continuations.add(client.submitAsync(Operation.createTransfer(1, 2, 1)).thenAccept(outcome -> {
                    foreignCount.addAndGet(Thread.currentThread().getName().equals("store") ? 0 : 1);
                    maxRunningCount.accumulateAndGet(runningCount.incrementAndGet(), Math::max);
                    storeOutcome();
                    runningCount.decrementAndGet();
                }));
            }
            attached.countDown();
            if (Boolean.parseBoolean(arguments[3])) {
                continuations.forEach(CompletableFuture::join);
            }
        }
        executor.shutdown();
        executor.awaitTermination(60, TimeUnit.SECONDS);
        System.out.println(storedCount + " " + foreignCount + " " + maxRunningCount);
    }
}
"""


def find_faults():
    jar_path = os.path.abspath(os.environ["ATTESTLOG_JAR"])
    with start_cluster() as status:
        pathlib.Path("Scenario.java").write_text(PROGRAM)
        command = ["java", "-Djava.io.tmpdir=" + os.getcwd(), "-cp", jar_path, "Scenario.java"]
        arguments = [status["gateway_url"], status["token"], str(PAYMENT_COUNT), str(IS_CONTROL)]
        output = subprocess.check_output(command + arguments, timeout=90)
    stored_count, foreign_count, max_running_count = map(int, output.split())
    faults = []
    if stored_count < PAYMENT_COUNT:
        faults.append(f"{stored_count} of {PAYMENT_COUNT} outcomes were stored when the executor had terminated")
    if foreign_count:
        faults.append(f"{foreign_count} continuations ran outside the executor, up to {max_running_count} at once")
    return faults


if __name__ == "__main__":
    run_case(find_faults)
