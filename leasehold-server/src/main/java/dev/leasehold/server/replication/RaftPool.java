package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.storage.impl.LogManagerImpl;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.RunnableFuture;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The threads for a replica's slow work, such as snapshots. JRaft also hands this pool the sending
 * of each new entry to each follower; that goes straight to the Raft thread, which must write it to
 * the socket anyway.
 */
final class RaftPool extends ThreadPoolExecutor {
  private static final int MAX_THREADS = 256;

  private volatile @Nullable Executor raftThread;

  RaftPool(String name) {
    super(
        0,
        MAX_THREADS,
        10,
        TimeUnit.SECONDS,
        new SynchronousQueue<>(),
        new NamedThreadFactory(name + "-background-", true),
        new CallerRunsPolicy());
  }

  void sendEntriesOn(@Nullable Executor thread) {
    raftThread = thread;
  }

  /**
   * JRaft cancels the copy of a snapshot by a flag, and by its future too. It would then start the
   * next copy at once, in the folder that the cancelled one is about to delete.
   */
  @Override
  protected <V> RunnableFuture<V> newTaskFor(Runnable task, V value) {
    return new FutureTask<>(task, value) {
      @Override
      public boolean cancel(boolean interrupt) {
        return false;
      }
    };
  }

  @Override
  public Future<?> submit(Runnable task) {
    Executor thread = raftThread;
    if (thread == null || task.getClass().getNestHost() != LogManagerImpl.class) {
      return super.submit(task);
    }
    FutureTask<?> future = new FutureTask<>(task, null);
    thread.execute(future);
    return future;
  }
}
