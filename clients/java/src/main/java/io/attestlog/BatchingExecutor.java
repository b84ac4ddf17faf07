package io.attestlog;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * Runs many short tasks in one task of another executor, since waking a thread for each costs more than the task. A task
 * that blocks delays those behind it by about a millisecond, after which another thread takes over.
 */
final class BatchingExecutor implements Executor {
    /** Never lacks a thread, unlike the common pool, which has one on two processors. Idle threads end after 1 s. */
    static final Executor DEFAULT_EXECUTOR = new ThreadPoolExecutor(
            0, Integer.MAX_VALUE, 1, TimeUnit.SECONDS, new SynchronousQueue<>(), BatchingExecutor::createThread);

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
            startTasksOnDefaultExecutor();
        }
    }

    void startTasksOnDefaultExecutor() {
        DEFAULT_EXECUTOR.execute(this::runTasks);
    }

    private static Thread createThread(Runnable task) {
        Thread thread = new Thread(task, "attestlog-completion");
        thread.setDaemon(true);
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
