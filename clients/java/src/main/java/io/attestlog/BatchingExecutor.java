package io.attestlog;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinWorkerThread;
import java.util.concurrent.TimeUnit;

/**
 * Runs many short tasks in one task of another executor, since waking a thread for each costs more than the task. A task
 * that blocks delays those behind it by about a millisecond, after which another thread takes over.
 */
final class BatchingExecutor implements Executor {
    /**
     * Starts threads as continuations block, whereas the common pool has one on two processors. Beyond 64 they queue,
     * unless they wait for another future. Idle threads end.
     */
    static final Executor DEFAULT_EXECUTOR = new ForkJoinPool(
            64, BatchingExecutor::createThread, null, true, 0, 320, 1, pool -> true, 50, TimeUnit.MILLISECONDS);

    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final Executor executor;
    private final Executor delayedExecutor;

    BatchingExecutor(Executor executor) {
        this.executor = executor;
        delayedExecutor = CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run);
    }

    /** The task waits for {@link #startTasks}. */
    @Override
    public void execute(Runnable task) {
        tasks.add(task);
    }

    void startTasks() {
        if (tasks.isEmpty()) {
            return;
        }
        try {
            executor.execute(this::runTasks);
        } catch (RuntimeException rejection) {
            // An outcome must not be lost to an executor that is full or shut down.
            DEFAULT_EXECUTOR.execute(this::runTasks);
        }
    }

    private static ForkJoinWorkerThread createThread(ForkJoinPool pool) {
        ForkJoinWorkerThread thread = ForkJoinPool.defaultForkJoinWorkerThreadFactory.newThread(pool);
        thread.setName("attestlog-completion");
        return thread;
    }

    private void runTasks() {
        Runnable task = tasks.poll();
        if (!tasks.isEmpty()) {
            delayedExecutor.execute(this::startTasks);
        }
        for (; task != null; task = tasks.poll()) {
            task.run();
        }
    }
}
