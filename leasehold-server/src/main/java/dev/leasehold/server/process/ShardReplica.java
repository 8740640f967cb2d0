package dev.leasehold.server.process;

import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.Replica;
import dev.leasehold.server.replication.snapshot.NoRoomForCopyException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs a server's replica of a shard. One that has been away needs a copy of its leader's snapshot,
 * which replaces all of its data. If the disk has no room for both, it starts again with an empty
 * folder, as its operator would have it do.
 */
final class ShardReplica {
  private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

  /** Completes when the shard's replica here has caught up. */
  final CompletableFuture<Void> ready = new CompletableFuture<>();

  private final Path folder;
  private final Starter starter;
  private final List<Replica<?>> replicas;
  private final Consumer<Throwable> onFailure;
  private boolean stopped;

  interface Starter {
    Replica<?> start(Consumer<Throwable> onFailure) throws IOException;
  }

  /** Keeps the running replica as the only one in {@code replicas}. */
  ShardReplica(
      Path folder, Starter starter, List<Replica<?>> replicas, Consumer<Throwable> onFailure) {
    this.folder = folder;
    this.starter = starter;
    this.replicas = replicas;
    this.onFailure = onFailure;
  }

  synchronized void start() throws IOException {
    Folders.delete(discarded());
    Replica<?> replica = starter.start(this::failed);
    replicas.add(replica);
    replicas.removeIf(other -> other != replica);
    var unused = replica.ready().thenRun(() -> ready.complete(null));
  }

  private Path discarded() {
    return folder.resolveSibling(folder.getFileName() + ".discarded");
  }

  private void failed(Throwable cause) {
    try {
      if (cause instanceof NoRoomForCopyException) {
        LOG.warn("{}. It deletes {}, and copies its group", cause.getMessage(), folder);
        startEmpty();
      } else {
        end(cause);
      }
    } catch (IOException | RuntimeException | Error e) {
      end(e);
    }
  }

  private void end(Throwable cause) {
    ready.completeExceptionally(cause);
    onFailure.accept(cause);
  }

  private synchronized void startEmpty() throws IOException {
    if (!stopped) {
      replicas.forEach(Replica::abort);
      // A folder that a crash had left half deleted would pass for a damaged one.
      Files.move(folder, discarded(), StandardCopyOption.ATOMIC_MOVE);
      Folders.sync(folder.resolveSibling("."));
      start();
    }
  }

  /** Starts no further replica. */
  synchronized void stop() {
    stopped = true;
  }
}
