package dev.leasehold.lab.peers;

import dev.leasehold.RequestId;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Backend;
import dev.leasehold.lab.load.Change;
import dev.leasehold.lab.load.Moved;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What all peers do alike: lambdas and transfers, made of reads and atomic updates. */
abstract class Peer implements Backend {
  /** Runs an update, and answers once it is durable. */
  abstract CompletableFuture<byte[]> update(Update update);

  /** Runs the second half of a transfer, which must not be shed however long it has waited. */
  CompletableFuture<byte[]> finish(Update update) {
    return update(update);
  }

  /** Whether one update can change both keys. */
  abstract boolean together(int key, int otherKey);

  @Override
  public final CompletableFuture<State> command(int key, Change change, @Nullable RequestId id) {
    return update(Update.of(key, change.id(), change.amount(), id))
        .thenApply(answer -> Update.state(answer, 0));
  }

  /**
   * Costs a read and then a write, as an optimistic update does at best. A real one would start
   * again after a conflict and starve on a hot key, where its users would turn it into a command.
   */
  @Override
  public final CompletableFuture<State> lambda(int key, Change change, @Nullable RequestId id) {
    return read(key).thenCompose(unused -> command(key, change, id));
  }

  /**
   * Where one update cannot reach both keys, takes the gold and then pays it. That is not atomic: a
   * reader can see the gold in neither key, and the checker reports it when one does.
   */
  @Override
  public final CompletableFuture<Moved> transfer(
      int from, int to, Change change, @Nullable RequestId id) {
    if (together(from, to)) {
      return update(new Update(from, to, change.id(), -change.amount(), id != null))
          .thenApply(answer -> new Moved(Update.state(answer, 0), Update.state(answer, 1)));
    }
    return command(from, new Change(change.id(), -change.amount()), id)
        .thenCompose(
            taken ->
                finish(Update.of(to, change.id(), change.amount(), id))
                    .thenApply(answer -> new Moved(taken, Update.state(answer, 0))));
  }
}
