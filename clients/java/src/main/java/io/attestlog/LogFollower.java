package io.attestlog;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers every entry of the log once and in order, for one consumer. It throws {@link AttestlogException.LogDiverged}
 * if the log does not extend what it has delivered. It can be used again after any other exception or a cancellation,
 * and needs no closing.
 */
public final class LogFollower {
    private final Client client;
    private Poll lastPoll;
    /** Its entries count as delivered only if it completes with them, and not with a value of the caller. */
    private CompletableFuture<Batch> asyncBatch;
    private CompletableFuture<Poll> asyncPoll;

    /**
     * Consecutive entries, possibly none.
     *
     * @param cursor resumes after the entries. Store it together with their effects.
     */
    public record Batch(List<Entry> entries, Cursor cursor) {}

    /** {@code state} is where the native library continues, after {@code batch}. */
    private record Poll(Batch batch, byte[] state) {}

    LogFollower(Client client, Cursor cursor) {
        this.client = client;
        lastPoll = new Poll(new Batch(List.of(), cursor), null);
    }

    /** Returns the next entries. While the log is idle it returns none, within about 2 s. */
    public Batch readBatch() throws InterruptedException {
        lastPoll = client.dispatcher.runCall(createPoll());
        return lastPoll.batch;
    }

    /** Like {@link #readBatch}. Call it again only after its result is complete or cancelled. */
    public synchronized CompletableFuture<Batch> readBatchAsync() {
        CompletableFuture<Poll> poll = client.dispatcher.runCallAsync(createPoll());
        asyncPoll = poll;
        asyncBatch = client.dispatcher.trackResult(poll.thenApply(Poll::batch));
        asyncBatch.whenComplete((batch, error) -> poll.cancel(false));
        return asyncBatch;
    }

    private synchronized Dispatcher.Call<Poll> createPoll() {
        if (asyncBatch != null) {
            if (!asyncBatch.isDone()) {
                throw new IllegalStateException("the follower's previous read has not completed");
            }
            Poll poll = asyncPoll.exceptionally(error -> null).getNow(null);
            if (poll != null && poll.batch == asyncBatch.exceptionally(error -> null).getNow(null)) {
                lastPoll = poll;
            }
            asyncBatch = null;
        }
        Cursor cursor = lastPoll.batch.cursor;
        RequestWriter request = client.createRequest("poll_log");
        cursor.writeCursor(request);
        request.writeNullable(lastPoll.state, RequestWriter::writeBytes);
        return new Dispatcher.Call<>(request, reader -> readPoll(reader, cursor));
    }

    private static Poll readPoll(ResponseReader reader, Cursor previous) {
        byte[] state = reader.readBytes();
        String incarnation = reader.readHash();
        List<Entry> entries = new ArrayList<>();
        String blockHash = null;
        for (int blockCount = reader.readInt(); blockCount > 0; blockCount--) {
            Header.readHeader(reader);
            blockHash = reader.readHash();
            entries.addAll(reader.readList(Entry::readEntry));
        }
        if (entries.isEmpty()) {
            return new Poll(new Batch(List.of(), previous), state);
        }
        Entry last = entries.get(entries.size() - 1);
        Cursor cursor = new Cursor(last.position() + 1, last.height(), last.timestampMicros(), blockHash, incarnation);
        return new Poll(new Batch(List.copyOf(entries), cursor), state);
    }
}
