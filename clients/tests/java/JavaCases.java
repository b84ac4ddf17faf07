import static io.attestlog.Operation.*;

import io.attestlog.*;
import java.io.File;
import java.io.IOException;
import java.math.BigInteger;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** What only the Java package does, against a real cluster. It prints its enumerations, for the caller to check. */
public final class JavaCases {
    private static Genesis genesis;

    public static void main(String[] arguments) throws Exception {
        genesis = Genesis.loadFile(Path.of("cluster/genesis.json"));
        Signer operator = Signer.loadFile(genesis, Path.of("cluster/client/operator.key"));
        closeOnOwnExecutor();
        boundCompletionThreads();
        endThreadsAfterClose();
        // Never closed: the JVM must exit beside an open client with a call in progress.
        Client client = createBuilder(System.getenv("GATEWAY_URL")).signer(operator).build();
        submitEveryKind(client);
        readHistoryKeysAndHolds(client);
        shareRequests(client);
        refuseInvalidArguments(client);
        loseNoEntryToCancellation(client);
        stopCallsAndClose();
        client.withMinHeight(1L << 40).readAccountAsync(1);
        System.out.println(Arrays.toString(Kind.values()));
        System.out.println(Arrays.toString(Result.values()));
    }

    private static ClientBuilder createBuilder(String url) {
        return Client.builder(genesis).gateways(List.of(url), System.getenv("GATEWAY_TOKEN")).timeout(Duration.ofMinutes(2));
    }

    private static void closeOnOwnExecutor() throws Exception {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        Client client = createBuilder(System.getenv("GATEWAY_URL")).executor(executor).build();
        Future<CompletableFuture<Outcome>> closing = executor.submit(() -> {
            CompletableFuture<Outcome> payment = client.submitAsync(createTransfer(53, 54, 1));
            client.close();
            return payment;
        });
        assertEqual(Outcome.Status.COMMITTED, closing.get().get().status());
        executor.shutdown();
    }

    private static void boundCompletionThreads() throws Exception {
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        Thread caller = Thread.currentThread();
        Runnable blockThread = () -> {
            if (Thread.currentThread() != caller) {
                threads.add(Thread.currentThread());
                LockSupport.parkNanos(300_000_000);
            }
        };
        try (Client client = createBuilder(System.getenv("GATEWAY_URL")).build()) {
            IntStream.range(0, 300).mapToObj(index -> client.submitAsync(createTransfer(53, 54, 1)).thenRun(blockThread))
                    .toList().forEach(CompletableFuture::join);
        }
        assertEqual(true, threads.size() <= 100);
    }

    private static void endThreadsAfterClose() throws Exception {
        try (Client client = createBuilder(System.getenv("GATEWAY_URL")).build()) {
            client.readHeadAsync().get();
            assertEqual(true, hasClientThread());
        }
        for (long deadline = System.nanoTime() + 60_000_000_000L; hasClientThread(); Thread.sleep(50)) {
            assertEqual(true, System.nanoTime() < deadline);
        }
    }

    private static boolean hasClientThread() {
        return Arrays.stream(new File("/proc/self/task").listFiles()).anyMatch(directory -> {
            try {
                return Files.readString(directory.toPath().resolve("comm")).startsWith("attestlog");
            } catch (IOException error) {
                return false; // The thread has ended.
            }
        });
    }

    private static void readHistoryKeysAndHolds(Client client) throws Exception {
        assertEqual(List.of(), client.lookUpKey("java-order"));
        Entry payment = client.submit(createTransfer(91, 92, 30).withReference("INV-1")).entry().orElseThrow();
        Outcome held = client.submitWithKey("java-order", List.of(createHold(91, 92, 8, Duration.ofHours(1)))).get(0);
        assertEqual(held.entry(), client.lookUpKeyAsync("java-order").get().get(0).entry());
        Hold hold = client.readHold(held.id()).orElseThrow();
        assertEqual(List.of(91L, 92L, 8L), List.of(hold.debit(), hold.credit(), hold.amount()));

        ProofVerifier verifier = new ProofVerifier(genesis);
        Statement holdStatement = verifier.verifyStatement(client.readStatement(held.id()).encoded(), held.id());
        assertEqual(held.entry().orElseThrow().position(), holdStatement.hold().orElseThrow().position());
        Account account = verifier.verifyStatement(client.readStatement(91).encoded(), 91).account().orElseThrow();
        assertEqual(Optional.of(BigInteger.valueOf(999_962)), account.available());

        Entry capture = client.submit(createCapture(held.id(), 5)).entry().orElseThrow();
        assertEqual(Optional.empty(), client.readHold(held.id()));
        HistoryQuery newest = HistoryQuery.newestFirst(91, 1).withFromPosition(capture.position());
        HistoryPage page = client.readHistory(newest);
        assertEqual(List.of(new HistoryPage.HistoryEntry(capture, Optional.of(BigInteger.valueOf(999_965)))), page.entries());
        assertEqual(true, page.nextPosition().getAsLong() < capture.position());
        HistoryQuery search = HistoryQuery.oldestFirst(92, 10).withReference("INV-1");
        assertEqual(payment, client.readHistory(search).entries().get(0).entry());
        assertEqual(List.of(), client.readHistory(search.withPeriod(0, payment.timestampMicros())).entries());
        assertEqual(Optional.of(new PastBalance("XTS", BigInteger.valueOf(999_970), payment.height(), payment.timestampMicros())),
                client.readPastBalance(91, payment.timestampMicros()));
        assertEqual(Optional.empty(), client.readPastBalance(1L << 50, payment.timestampMicros()));
    }

    private static void submitEveryKind(Client client) throws Exception {
        long issuer = -1; // 2^64 - 1
        Operation captured = createHold(issuer, 0, 70, Duration.ofHours(1));
        Operation voided = createHold(issuer, 0, 20, Duration.ofHours(1));
        Signer added = new Signer(new byte[32], 0);
        List<Operation> operations = List.of(
                createOpenAccount(issuer, "KES", AccountKind.ISSUER),
                createOpenAccount(0, "KES", AccountKind.WALLET),
                createSetLimits(0, -5L, 1000L),
                captured,
                voided,
                createHold(issuer, 0, 3, Duration.ofHours(1)),
                createCapture(captured.id()),
                createVoid(voided.id()),
                createUpToTransfer(issuer, 0, Long.MAX_VALUE).withCode(65535).withReference(new UUID(1, -2)),
                createFreeze(0, Direction.BOTH),
                createUnfreeze(0, Direction.CREDIT),
                createAddSigner(added.publicKey(), EnumSet.of(Permission.TRANSFER, Permission.LIMITS)));
        List<Entry> entries = new ArrayList<>();
        for (Outcome outcome : client.submitWithKey("every-kind", operations)) {
            assertEqual(Outcome.Status.COMMITTED, outcome.status());
            entries.add(outcome.entry().orElseThrow());
        }
        assertEqual(operations, entries.stream().map(entry -> entry.operation().withLinked(false)).toList());
        assertEqual(operations, deserializeOperations(serializeOperations(operations)));
        assertEqual(Optional.of(new Entry.Movement(issuer, 0, 927)), entries.get(8).movement());
        assertEqual(Map.of("account", "0", "min_balance", "-5", "max_balance", "1000"), operations.get(2).parameters());
        assertEqual(UUID.fromString("4f524445-522d-3137-0000-000000000000"), voided.withReference("ORDER-17").reference());
        assertEqual("17", operations.get(11).parameters().get("permissions"));
        Account wallet = client.readAccountAsync(0).get().orElseThrow();
        assertEqual("997 true false -5 1000", "%s %s %s %s %s".formatted(wallet.balance(), wallet.isFrozenForDebits(),
                wallet.isFrozenForCredits(), wallet.minBalance().orElseThrow(), wallet.maxBalance().orElseThrow()));
        assertEqual(Optional.of(BigInteger.valueOf(-1000)), client.readAccount(issuer).orElseThrow().available());
        for (Operation operation : List.of(createSetPermissions(60000, Set.of()), createRevokeSigner(60000))) {
            assertEqual(Optional.of("unknown_signer"), client.submit(operation).reason());
            assertEqual(Optional.of("unknown_signer"), client.lookUpIds(List.of(operation.id())).get(0).reason());
        }
        assertEqual(true, client.readHead().height() >= entries.get(0).height() && client.verifiedHeight() > 0);
    }

    /** Each continuation makes a blocking call, which would deadlock on the thread that completes calls. */
    private static void shareRequests(Client client) throws Exception {
        List<Operation> transfers = IntStream.range(0, 5000).mapToObj(index -> createTransfer(51, 52, 1)).toList();
        List<CompletableFuture<Outcome>> outcomes = transfers.parallelStream().map(client::submitAsync).toList();
        assertEqual(transfers, outcomes.stream().map(future -> future.join().entry().orElseThrow().operation()).toList());
        CompletableFuture<BigInteger> balance = client.submitAsync(createTransfer(51, 52, 1)).thenApply(outcome -> {
            try {
                return client.readAccount(52).orElseThrow().balance();
            } catch (InterruptedException interruption) {
                throw new CompletionException(interruption);
            }
        });
        assertEqual(BigInteger.valueOf(1_005_001), balance.get());
    }

    private static void refuseInvalidArguments(Client client) {
        List<Callable<?>> calls = List.of(
                () -> createTransfer(1, 2, -1),
                () -> serializeOperations(List.of(
                        new Operation(generateId(), 1, 2, -5, new UUID(0, 0), 0, Kind.TRANSFER, false, true, new UUID(0, 0)))),
                () -> createHold(1, 2, -1, Duration.ofSeconds(5)),
                () -> createHold(1, 2, 1, Duration.ofMillis(1500)),
                () -> createTransfer(1, 2, 1).withCode(65536),
                () -> client.submit(createTransfer(1, 2, 1).withId(UUID.randomUUID())),
                () -> client.submit(createTransfer(1, 2, 1).withLinked(true)),
                () -> client.submitWithKey("\ud800", List.of(createTransfer(1, 2, 1))),
                () -> client.submitWithKey("", List.of(createTransfer(1, 2, 1))),
                () -> client.withTimeout(Duration.ZERO),
                () -> Client.builder(genesis).build(),
                () -> Genesis.parseJson("{}"),
                () -> Cursor.deserialize("1:2:3"));
        calls.forEach(call -> assertThrows(IllegalArgumentException.class, call));
    }

    private static void loseNoEntryToCancellation(Client client) throws Exception {
        LogFollower follower = client.followLog(Cursor.atPosition(0));
        long nextPosition = 0;
        for (long endPosition = client.readHead().endPosition(); nextPosition < endPosition; ) {
            CompletableFuture<LogFollower.Batch> batch = follower.readBatchAsync();
            for (Entry entry : (batch.cancel(false) ? follower.readBatch() : batch.get()).entries()) {
                assertEqual(nextPosition++, entry.position());
            }
        }
    }

    private static void stopCallsAndClose() throws Exception {
        try (ServerSocket silentServer = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"))) {
            Client client = createBuilder("http://127.0.0.1:" + silentServer.getLocalPort()).build();
            CompletableFuture<Outcome> cancelled = client.submitAsync(createTransfer(1, 2, 1));
            try (Socket connection = silentServer.accept()) {
                connection.getInputStream().read();
                cancelled.cancel(false);
                connection.getInputStream().readAllBytes(); // Returns once the client has closed it.
            }
            Thread.currentThread().interrupt();
            assertThrows(InterruptedException.class, () -> client.submit(createTransfer(1, 2, 1)));
            var inProgress = client.withTimeout(Duration.ofMillis(300)).submitAsync(createTransfer(1, 2, 1));
            client.close();
            assertEqual(Outcome.Status.PENDING, inProgress.get().status());
            assertThrows(IllegalStateException.class, client::readHead);
            assertThrows(IllegalStateException.class, client::verifiedHeight);
            client.close();
        }
    }

    private static void assertEqual(Object expected, Object actual) {
        if (!expected.equals(actual)) {
            throw new AssertionError("expected " + expected + ", got " + actual);
        }
    }

    private static void assertThrows(Class<? extends Exception> expected, Callable<?> call) {
        try {
            throw new AssertionError("expected " + expected + ", got " + call.call());
        } catch (Exception error) {
            assertEqual(expected, error.getClass());
        }
    }
}
