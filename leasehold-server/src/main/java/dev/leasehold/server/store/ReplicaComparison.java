package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.replication.ReplicatedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A leader's search for a replica that an upgrade before 0.8.0 has damaged. All replicas digest
 * their rows at one place in the log, and one that differs from a majority stops. It is repeated
 * until all have agreed once, and a shard that began on 0.11.0 or later never needs it.
 */
final class ReplicaComparison {
  static final Message.Reader READER = Messages.declaredIn(ReplicaComparison.class);

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaComparison.class);

  private final Summary summary;
  private final ReplicatedLog<?> log;
  private final Proposals proposals;
  private final Map<Address, DigestIs> heard = new HashMap<>();
  private long nextNanos = Long.MIN_VALUE;

  /** It doubles, since a large shard may need longer, and a replica may be away for days. */
  private long gapNanos = 600 * Timing.SECOND_NANOS;

  /** The step at which each replica digests its rows. */
  @Tag(227)
  record Compare() implements Message {}

  /** What a replica tells its leader. */
  @Tag(228)
  record DigestIs(long index, @Fixed long digest) implements Message {}

  /** The step that says which digest a majority has, or all. */
  @Tag(229)
  record Compared(long index, @Fixed long digest, boolean byAll) implements Message {}

  ReplicaComparison(Summary summary, ReplicatedLog<?> log, Proposals proposals) {
    this.summary = summary;
    this.log = log;
    this.proposals = proposals;
  }

  void run(long now) {
    if (!summary.isCompared && now >= nextNanos && !summary.loading) {
      nextNanos = now + gapNanos;
      gapNanos *= 2;
      heard.clear();
      proposals.propose(new Compare());
    }
  }

  void heard(Address replica, DigestIs digest) {
    if (summary.isCompared) {
      return;
    }
    heard.put(replica, digest);
    List<Address> replicas = log.replicas();
    long alike = replicas.stream().map(heard::get).filter(digest::equals).count();
    if (alike == replicas.size()) {
      LOG.info("All of this shard's replicas hold the same values");
    }
    if (alike > replicas.size() / 2) {
      proposals.propose(new Compared(digest.index(), digest.digest(), alike == replicas.size()));
    } else if (heard.values().stream()
        .anyMatch(other -> other.index() == digest.index() && !other.equals(digest))) {
      LOG.warn("This shard's replicas hold different values: {}", heard);
    }
  }
}
