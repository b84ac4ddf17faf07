package io.attestlog;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** Starts the calls of one session, and completes them from a daemon thread. No native thread enters the JVM. */
final class Dispatcher {
    private static final System.Logger LOGGER = System.getLogger("io.attestlog");
    private static final long LOG_RECORD_ID = 0;
    /** How long `close` waits for an executor that completes nothing. Its only thread may be the one that is closing. */
    private static final long EXECUTOR_TIMEOUT_NANOS = 5_000_000_000L;

    final Session session;
    private final BatchingExecutor executor;
    private final Map<Long, CompletableFuture<ResponseReader>> responses = new ConcurrentHashMap<>();
    /** The callers' futures, which complete after their responses. */
    private final Set<CompletableFuture<?>> results = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastCallId = new AtomicLong(LOG_RECORD_ID);
    private final Thread thread = new Thread(this::dispatchResponses, "attestlog-dispatcher");
    private boolean isClosed;

    /** A request, and the reader of its result. */
    record Call<T>(RequestWriter request, Function<ResponseReader, T> readResult) {}

    Dispatcher(Session session, Executor executor) {
        this.session = session;
        this.executor = new BatchingExecutor(executor);
        thread.setDaemon(true);
        thread.start();
    }

    <T> T runCall(Call<T> call) throws InterruptedException {
        long callId = lastCallId.incrementAndGet();
        try {
            return call.readResult().apply(startCall(callId, call, new CompletableFuture<>()).get().checkStatus());
        } catch (InterruptedException interruption) {
            cancelCall(callId);
            throw interruption;
        } catch (ExecutionException error) {
            throw new IllegalStateException("the client's dispatcher has failed", error.getCause());
        }
    }

    /** The result completes on the executor, so that a caller's continuation cannot stall other calls. */
    <T> CompletableFuture<T> runCallAsync(Call<T> call) {
        long callId = lastCallId.incrementAndGet();
        CompletableFuture<ResponseReader> response = new CompletableFuture<>();
        CompletableFuture<T> result =
                response.thenApplyAsync(reader -> call.readResult().apply(reader.checkStatus()), executor);
        results.add(result);
        try {
            startCall(callId, call, response);
        } catch (RuntimeException | Error failure) {
            results.remove(result);
            throw failure;
        }
        result.whenComplete((value, error) -> {
            results.remove(result);
            if (error != null) {
                cancelCall(callId);
            }
        });
        return result;
    }

    /** Makes {@link #close} wait for {@code result}, which the result of a call completes. */
    <T> CompletableFuture<T> trackResult(CompletableFuture<T> result) {
        results.add(result);
        result.whenComplete((value, error) -> results.remove(result));
        return result;
    }

    /** Refuses new calls, and waits until the futures of those in progress are complete. */
    void close() {
        synchronized (this) {
            if (!isClosed) {
                isClosed = true;
                Native.cancelCall(session.handle, lastCallId.incrementAndGet());
            }
        }
        try {
            if (Thread.currentThread() != thread) {
                thread.join();
                waitForResults();
            }
        } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
        }
    }

    /** It polls, because a thread that waits on a future may have to run that future's continuations. */
    private void waitForResults() throws InterruptedException {
        long progressNanos = System.nanoTime();
        for (int count = results.size(); !results.stream().allMatch(CompletableFuture::isDone); ) {
            if (results.size() < count) {
                count = results.size();
                progressNanos = System.nanoTime();
            } else if (System.nanoTime() - progressNanos > EXECUTOR_TIMEOUT_NANOS) {
                return;
            }
            Thread.sleep(1);
        }
    }

    private CompletableFuture<ResponseReader> startCall(
            long callId, Call<?> call, CompletableFuture<ResponseReader> response) {
        byte[] request = call.request().toBytes();
        synchronized (this) {
            if (isClosed) {
                throw new IllegalStateException("the client is closed");
            }
            responses.put(callId, response);
        }
        Native.startCall(session.handle, callId, request);
        return response;
    }

    private synchronized void cancelCall(long callId) {
        if (responses.remove(callId) != null) {
            Native.cancelCall(session.handle, callId);
        }
    }

    private synchronized boolean isFinished() {
        return isClosed && responses.isEmpty();
    }

    private void dispatchResponses() {
        try {
            while (!isFinished()) {
                ResponseReader reader = new ResponseReader(ByteBuffer.wrap(Native.awaitCompletions(session.handle)));
                for (int count = reader.readInt(); count > 0; count--) {
                    dispatchResponse(reader.readLong(), reader.readNested());
                }
                executor.startTasks();
            }
            session.releaseHandle();
        } catch (RuntimeException | Error failure) {
            synchronized (this) {
                isClosed = true;
            }
            responses.values().forEach(response -> response.completeExceptionally(failure));
            executor.startTasks();
            throw failure;
        }
    }

    private void dispatchResponse(long callId, ResponseReader reader) {
        CompletableFuture<ResponseReader> response = responses.remove(callId);
        if (response != null) {
            response.complete(reader);
        } else if (callId == LOG_RECORD_ID) {
            LOGGER.log(reader.readBoolean() ? Level.WARNING : Level.INFO, reader.readText());
        }
    }
}
