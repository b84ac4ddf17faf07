import io.attestlog.*;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;

/**
 * Sends open-loop payments, one for each call, and then follows them in the log. It moves money.
 *
 * <p>Usage: java -cp attestlog.jar Benchmark.java CLUSTER_DIRECTORY GATEWAY_URL ACCOUNT_COUNT RATE SECONDS
 */
public final class Benchmark {
    private static final int WARM_UP_SECONDS = 3;

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        String token = Files.readString(directory.resolve("client/token")).strip();
        Genesis genesis = Genesis.loadFile(directory.resolve("genesis.json"));
        try (Client client = Client.builder(genesis).gateways(List.of(arguments[1]), token).build()) {
            long accountCount = Long.parseLong(arguments[2]);
            int rate = Integer.parseInt(arguments[3]);
            // Interpreted code cannot keep the full rate, and would start the measurement with a backlog.
            measurePayments(client, accountCount, rate / 4, 1);
            long firstPosition = client.readHead().endPosition();
            String figures = measurePayments(client, accountCount, rate, Integer.parseInt(arguments[4]));
            System.out.printf("{%s, \"followed_per_second\": %d}%n", figures, measureFollowing(client, firstPosition));
        }
    }

    /** Latency runs from a payment's scheduled time. */
    private static String measurePayments(Client client, long accountCount, int rate, int seconds) throws Exception {
        long[] latencies = new long[rate * (WARM_UP_SECONDS + seconds)];
        CountDownLatch remaining = new CountDownLatch(latencies.length);
        AtomicInteger failedCount = new AtomicInteger();
        Duration startCpuTime = readCpuTime();
        long startTime = System.nanoTime();
        for (int sentCount = 0; sentCount < latencies.length; sentCount++) {
            int index = sentCount;
            long scheduledTime = startTime + index * 1_000_000_000L / rate;
            while (System.nanoTime() < scheduledTime) {
                LockSupport.parkNanos(200_000);
            }
            client.submitAsync(createPayment(accountCount)).whenComplete((outcome, error) -> {
                latencies[index] = System.nanoTime() - scheduledTime;
                if (error != null || outcome.status() != Outcome.Status.COMMITTED) {
                    failedCount.incrementAndGet();
                }
                remaining.countDown();
            });
        }
        remaining.await();
        double finalRate = (latencies.length - failedCount.get()) * 1e9 / (System.nanoTime() - startTime);
        double cpuMicros = readCpuTime().minus(startCpuTime).toNanos() / 1e3 / latencies.length;
        long[] sorted = Arrays.stream(latencies).skip((long) rate * WARM_UP_SECONDS).sorted().toArray();
        return String.format(Locale.ROOT,
                "\"final_per_second\": %.0f, \"p50_ms\": %.1f, \"p99_ms\": %.1f, \"failed_count\": %d, \"cpu_us_per_payment\": %.1f",
                finalRate, sorted[sorted.length / 2] / 1e6, sorted[(int) (sorted.length * 0.99)] / 1e6, failedCount.get(),
                cpuMicros);
    }

    /** The payee's distribution is log-uniform, so a few accounts are far busier than the rest. */
    private static Operation createPayment(long accountCount) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        long payee = (long) Math.pow(accountCount, random.nextDouble());
        return Operation.createTransfer((payee + random.nextLong(accountCount - 1)) % accountCount + 1, payee, 1);
    }

    /** Returns entries a second. */
    private static long measureFollowing(Client client, long firstPosition) throws Exception {
        long endPosition = client.readHead().endPosition();
        long startTime = System.nanoTime();
        LogFollower follower = client.followLog(Cursor.atPosition(firstPosition));
        while (follower.readBatch().cursor().position() < endPosition) {
            // Each batch is verified and decoded.
        }
        return (endPosition - firstPosition) * 1_000_000_000L / (System.nanoTime() - startTime);
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
