package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a replica may do after a start. Its disk may be old or empty, and it cannot tell, so it may
 * have forgotten entries that it acknowledged and votes that it cast.
 *
 * <ol>
 *   <li>It polls enough peers to meet every quorum that it could have been part of. The highest
 *       term that they report is its floor. Until then it takes part in nothing.
 *   <li>It copies a leader of at least that term up to the leader's last index, which covers every
 *       acknowledgement that the leader may still be counting. It casts no vote in that term.
 *   <li>In between, its vote counts only in a unanimous election; see {@link Election}.
 *   <li>If it is empty, it stands for election only in a group that is new; see {@link Witness}.
 * </ol>
 */
final class RestartRule {
  private final Address self;
  private final long nonce;
  private final long startNanos;
  private final Map<Address, RaftMessages.Report> reports = new HashMap<>();
  private List<Address> replicas;
  private RaftMessages.@Nullable Report newestSound;
  private RaftMessages.@Nullable Report leader;
  private long floorTerm;
  private boolean polled;
  private boolean caughtUp;

  RestartRule(Address self, List<Address> replicas, long storedTerm, long nonce, long nowNanos) {
    this.self = self;
    this.replicas = replicas;
    this.floorTerm = storedTerm;
    this.nonce = nonce;
    this.startNanos = nowNanos;
  }

  RaftMessages.Poll poll() {
    return new RaftMessages.Poll(nonce);
  }

  /** Returns whom to poll now. */
  List<Address> toPoll(long nowNanos) {
    // In a group of five the poll may miss a candidate that holds a vote from before the restart.
    // After this wait that election is over, or its other voters know its term.
    boolean early =
        replicas.size() > 3 && nowNanos - startNanos < Timing.surelyAfter(Election.OPEN_NANOS);
    return caughtUp || early ? List.of() : peers();
  }

  void reported(Address from, RaftMessages.Report report) {
    if (caughtUp || report.nonce() != nonce || !peers().contains(from)) {
      return;
    }
    if (report.caughtUp() && (newestSound == null || report.isAheadOf(newestSound))) {
      // A replica may have been replaced since the cluster file or this disk was written.
      newestSound = report;
      replicas = report.replicas();
    }
    reports.put(from, report);
    if (!polled) {
      floorTerm = Math.max(floorTerm, report.term());
      polled = meetsEveryQuorum();
    }
    if (report.leading() && (leader == null || report.term() > leader.term())) {
      leader = report;
    }
  }

  /** A peer that is catching up may have forgotten too, so it counts only if all have answered. */
  private boolean meetsEveryQuorum() {
    List<RaftMessages.Report> heard =
        peers().stream().map(reports::get).filter(Objects::nonNull).toList();
    long sound = heard.stream().filter(RaftMessages.Report::caughtUp).count();
    return heard.size() == peers().size() || sound > (replicas.size() - 1) / 2;
  }

  void applied(long index) {
    if (polled && leader != null && leader.term() >= floorTerm && index >= leader.lastIndex()) {
      floorTerm = leader.term();
      caughtUp = true;
    }
  }

  /** This replica won a unanimous election, or an operator vouches for its disk. */
  void trustDisk() {
    polled = true;
    caughtUp = true;
  }

  /** Whether the peers have been polled, and all that answered are empty. */
  boolean foundNoLog() {
    return (polled || peers().isEmpty())
        && reports.values().stream().allMatch(report -> report.lastIndex() == 0);
  }

  /**
   * Whether this replica, if it is empty, may stand for its group's first election. A group that
   * had lost its disks would show its keys as absent, and overwrite a disk that came back later.
   */
  boolean mayBeginLog(Witness.Past past) {
    return foundNoLog() && (past == Witness.Past.NEW || caughtUp);
  }

  boolean polled() {
    return polled;
  }

  boolean caughtUp() {
    return caughtUp;
  }

  long floorTerm() {
    return floorTerm;
  }

  boolean mayFollow(long term) {
    return polled && term >= floorTerm;
  }

  boolean mayVote(long term) {
    return polled && term > floorTerm;
  }

  /** Says what a replica that has not caught up is waiting for. */
  String awaited() {
    if (!polled) {
      return "an answer from " + peers().stream().filter(p -> !reports.containsKey(p)).toList();
    }
    return leader == null || leader.term() < floorTerm
        ? "a leader, whose election may need every replica"
        : "the leader's entries up to " + leader.lastIndex();
  }

  private List<Address> peers() {
    return replicas.stream().filter(replica -> !replica.equals(self)).toList();
  }
}
