package dev.leasehold.lab.load;

import dev.leasehold.RequestId;
import dev.leasehold.Stats;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The system under test, as one member process uses it. Keys are numbered from 0.
 *
 * <p>Calls come from any thread and never block. Every future completes, within about 3 s, on a
 * thread of the backend's choice; the lab's callbacks are short. A write that fails with {@link
 * NotAppliedException} surely had no effect, and a refusal is the exception that {@link Value#plus}
 * throws. After any other failure it may have had one.
 *
 * <p>A write with a request id takes effect once, and a repeat of it gets the first answer.
 */
public interface Backend extends AutoCloseable {
  /** The most processes that load keys, which they do before the members connect. */
  int MAX_LOADERS = 8;

  /** Sets a key's first value, before any other call names that key. It may be repeated. */
  CompletableFuture<Void> load(int key, Value value);

  /** Returns the key's value, or null if it is absent. */
  CompletableFuture<@Nullable Value> read(int key);

  /** Runs {@link Value#plus} where the data is, and returns the new state. */
  CompletableFuture<State> command(int key, Change change, @Nullable RequestId id);

  /** Runs {@link Value#plus} in this process, writes the result safely, and returns it. */
  CompletableFuture<State> lambda(int key, Change change, @Nullable RequestId id);

  /** Takes the amount from one key and adds it to another, whole or not at all. */
  CompletableFuture<Moved> transfer(int from, int to, Change change, @Nullable RequestId id);

  /** Whether it honours request ids. If not, none is given, and no write is repeated. */
  default boolean keepsReceipts() {
    return true;
  }

  /** Returns counters that only grow, named like the components of {@link Stats}. */
  default Map<String, Long> counters() {
    return Map.of();
  }

  @Override
  void close();

  /** One kind of backend. The lab makes one in its own process, and one in each member. */
  interface Provider {
    /**
     * In the lab: starts the servers through {@code processes}, which measures and stops them, and
     * waits until they serve.
     *
     * @return what {@link #connect} needs to find them
     */
    String startServers(Processes processes, int members) throws IOException, InterruptedException;

    /**
     * In a member: connects, and returns once calls can be made. All members connect at once.
     *
     * @param member this process's number, below the world's count of members
     */
    Backend connect(String servers, int member, World world)
        throws IOException, InterruptedException;

    /** Whether the members themselves hold the keys, so that no other process can load them. */
    default boolean isEmbedded() {
      return false;
    }

    /** In the lab: finishes what loading has left for later, before that many operations. */
    default void settle(long comingOperations) throws IOException {}

    /** Returns the JVM options that a member needs beyond the lab's own. */
    default List<String> memberJvmOptions() {
      return List.of();
    }
  }
}
