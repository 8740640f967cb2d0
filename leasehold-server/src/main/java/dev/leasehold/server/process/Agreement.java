package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which servers have answered this one with a cluster file that puts keys in the same places. A
 * used folder pins its own server's numbers. An empty one pins nothing, so its server must hear
 * them from one that has a log. Any thread may call.
 */
final class Agreement {
  static final String SHARDS_REMEDY =
      "The number of shards decides where each key is, so it cannot be edited in the cluster file."
          + " Put the file's shard lines back as they were, and use add-shard or remove-shard";

  private static final Logger LOG = LoggerFactory.getLogger(Agreement.class);

  /** Completes with the reason if this server's file is the wrong one. */
  final CompletableFuture<IOException> refusal = new CompletableFuture<>();

  private final Map<Address, ServerFacts> answers = new ConcurrentHashMap<>();
  private final Set<String> warnings = ConcurrentHashMap.newKeySet();

  /**
   * Returns whether another server's file agrees, and refuses this one's if that is the wrong one.
   */
  boolean check(ServerFacts own, ServerFacts other) {
    String difference = difference(own, other);
    if (difference == null) {
      return true;
    }
    if (rank(other) > rank(own)) {
      refusal.complete(new IOException(difference));
    } else if (warnings.add(difference)) {
      LOG.warn("Another server is ignored until both have the same file. {}", difference);
    }
    return false;
  }

  private static @Nullable String difference(ServerFacts own, ServerFacts other) {
    FileNumbers ours = own.file();
    FileNumbers theirs = other.file();
    if (ours.foundingShards() != theirs.foundingShards()) {
      return "This server's cluster file lists %d shards, but another server's lists %d. %s"
          .formatted(ours.foundingShards(), theirs.foundingShards(), SHARDS_REMEDY);
    }
    if (own.isCoordinator()
        && other.isCoordinator()
        && ours.directories() != theirs.directories()) {
      return "This server's cluster file has directories=%d, but another coordinator's has directories=%d. Start the one that is wrong with the others' file and an empty folder. To change the number, use set-partitions"
          .formatted(ours.directories(), theirs.directories());
    }
    return null;
  }

  /** A shard's log outranks a coordinator's, which may have been rebuilt with an edited file. */
  private static int rank(ServerFacts facts) {
    return !facts.hasLog() ? 0 : facts.isCoordinator() ? 1 : 2;
  }

  /** Notes an answer that agrees, and whose marks have been taken in. */
  void answered(Address server, ServerFacts facts) {
    answers.put(server, facts);
  }

  /** Returns the last answer of each of these servers that has given one. */
  List<ServerFacts> answersOf(List<Address> servers) {
    return servers.stream().map(answers::get).filter(Objects::nonNull).toList();
  }

  /** Whether a server has answered whose folder pins all the numbers that such a server uses. */
  boolean isVouchedFor(boolean coordinator) {
    return answers.values().stream()
        .anyMatch(other -> other.hasLog() && (other.isCoordinator() || !coordinator));
  }
}
