package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.replication.ServerFacts.BeginGroup;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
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
 *   <li>In between, its vote counts in full for a candidate whose log reaches that index, as it
 *       would after the copy. For any other it counts only in a unanimous {@link Election}.
 * </ol>
 *
 * <p>That keeps every entry while only a minority of the disks is bad. Where it can be seen that
 * more are, the replica waits for the right disks or for an operator; {@link Loss} lists the signs.
 * The operator's order is a {@link BeginHistory}. No replica with a log enters a later history
 * without the order for that history, whether or not it has restarted.
 *
 * <p>A group in which no replica has a log elects a leader only if each has a {@link BeginGroup}.
 */
final class RestartRule {
  private final Address self;
  private final Disk disk;
  private final long startNanos;
  private final Map<Address, RaftMessages.Report> reports = new HashMap<>();
  private final Set<Address> ofOtherHistory = new HashSet<>();

  /** Every other replica that the cluster file or a peer's log names. Any of them may lead. */
  private final Set<Address> named = new LinkedHashSet<>();

  private long nonce;

  /** Whether the poll began at once, which only a group of three may do. */
  private boolean hasty;

  private List<Address> replicas;
  private RaftMessages.@Nullable Report newestSound;
  private RaftMessages.@Nullable Report leader;

  /** Where the log of the first leader that it could follow ended. It has forgotten none beyond. */
  private @Nullable LogPosition bound;

  private boolean orderedToBegin;
  private @Nullable LogPosition committed;
  private LogPosition bestCandidate = LogPosition.NONE;
  private long floorTerm;
  private boolean polled;
  private boolean caughtUp;
  private boolean lossAccepted;

  /** The replicas that an operator's order goes on with, until this one follows their leader. */
  private List<Address> present = List.of();

  /** The first term of the latest history that an operator has ordered this replica into. */
  private long orderedTerm;

  /** What the replica has stored. */
  interface Disk {
    long term();

    long lastIndex();

    /** Whether it started empty, has begun to copy a leader, and has not caught up since. */
    boolean isRefilling();

    void setRefilling(boolean refilling);

    /** A partial copy may lack what the replica once acknowledged, so it counts as nothing. */
    default boolean isBlank() {
      return isRefilling() || (term() == 0 && lastIndex() == 0);
    }
  }

  /** A sign that an election or a copy could destroy committed entries. */
  enum Loss {
    /** Every replica is blank, and this one has no order to begin. */
    ALL_EMPTY,
    /** A majority is blank, so it may have committed entries that the rest never saw. */
    MOST_EMPTY,
    /** No candidate's log reaches what the {@link GroupMemory} knows to have been committed. */
    ROLLED_BACK,
    /** This replica's log and a peer's are of different histories; see {@link Terms}. */
    OTHER_HISTORY
  }

  RestartRule(Address self, List<Address> replicas, Disk disk, long nonce, long nowNanos) {
    this.self = self;
    this.replicas = replicas;
    this.disk = disk;
    this.floorTerm = disk.term();
    this.nonce = nonce;
    this.startNanos = nowNanos;
    this.hasty = replicas.size() <= 3;
    name(replicas);
    if (peers().isEmpty()) {
      polled = true;
      bestCandidate = new LogPosition(disk.term(), disk.lastIndex());
    }
  }

  /** Takes the replicas of this one's own log, which may have grown since the cluster file. */
  void loaded(List<Address> logged) {
    if (logged.size() > replicas.size()) {
      name(logged);
    }
  }

  RaftMessages.Poll poll() {
    return new RaftMessages.Poll(nonce);
  }

  /** Returns whom to poll now. */
  List<Address> toPoll(long nowNanos) {
    // In a group of five the poll may miss a candidate that holds a vote from before the restart.
    // After this wait that election is over, or its other voters know its term.
    boolean early = !hasty && nowNanos - startNanos < Timing.surelyAfter(Election.OPEN_NANOS);
    return caughtUp || early ? List.of() : asked();
  }

  private List<Address> asked() {
    return leader != null || lossAccepted
        ? peers()
        : Stream.concat(peers().stream(), named.stream()).distinct().toList();
  }

  private void name(List<Address> list) {
    list.stream().filter(replica -> !replica.equals(self)).forEach(named::add);
  }

  /**
   * Takes what the {@link GroupMemory} says; {@code committed} is null while other servers are
   * asked.
   */
  void remembered(boolean orderedToBegin, @Nullable LogPosition committed) {
    this.orderedToBegin = orderedToBegin;
    this.committed = committed;
  }

  void reported(Address from, RaftMessages.Report report) {
    if (caughtUp || report.nonce() != nonce || !asked().contains(from)) {
      return;
    }
    if (!polled && isOfOtherHistory(report)) {
      ofOtherHistory.add(from);
      reports.remove(from);
      return;
    }
    ofOtherHistory.remove(from);
    if (!report.isBlank()) {
      name(report.replicas());
      name(report.outgoing());
    }
    int sizeBefore = replicas.size();
    boolean givenUp = lossAccepted && report.term() < floorTerm;
    if (report.caughtUp() && !givenUp && (newestSound == null || report.isAheadOf(newestSound))) {
      // A replica may have been replaced since the cluster file or this disk was written.
      newestSound = report;
      replicas = report.replicas();
    }
    // An empty majority may have had a term that no report has shown yet.
    boolean polling = !polled || (awaitsDisks() && !lossAccepted);
    reports.put(from, report);
    if (newestSound == null && !lossAccepted) {
      takeSizeFromLogs();
    }
    if (replicas.size() > sizeBefore && bound == null && !lossAccepted) {
      pollLargerGroup();
      return;
    }
    if (polling) {
      floorTerm = Math.max(floorTerm, Math.max(report.term(), highestReported()));
      polled = polled || meetsEveryQuorum();
    }
    if (report.leading() && (leader == null || report.term() > leader.term())) {
      leader = report;
    }
    if (polled && disk.isBlank() && !isMostEmpty()) {
      disk.setRefilling(seesLog() || disk.lastIndex() > 0);
    }
    if (bound == null && !lossAccepted && leader != null && mayFollow(leader.term())) {
      bound = new LogPosition(leader.term(), leader.lastIndex());
    }
  }

  /**
   * The cluster file may be from before the group grew, or list a growth that has yet to be made.
   * One log with the longer list shows the first. Only all of the shorter list can show the second,
   * and only among a majority of the longer: three of six may all be back on disks from before.
   */
  private void takeSizeFromLogs() {
    reports.values().stream()
        .filter(report -> !report.isBlank())
        .map(RaftMessages.Report::replicas)
        .max(Comparator.comparingInt(List::size))
        .filter(logged -> logged.contains(self) && logged.size() != replicas.size())
        .filter(
            logged ->
                logged.size() > replicas.size() || (haveAllAnswered(logged) && haveMostAnswered()))
        .ifPresent(logged -> replicas = logged);
  }

  private boolean haveMostAnswered() {
    return 1 + heardOf(replicas).size() >= Quorums.majority(replicas.size());
  }

  /** What met every quorum of the smaller group may miss one of this. */
  private void pollLargerGroup() {
    polled = false;
    if (hasty) {
      hasty = false;
      nonce++;
      reports.clear();
    }
  }

  private boolean isOfOtherHistory(RaftMessages.Report report) {
    return disk.lastIndex() > 0
        && report.lastIndex() > 0
        && Math.min(disk.term(), report.term()) > 0
        && Terms.history(disk.term()) != Terms.history(report.term());
  }

  /** Peers that meet every majority of one list may miss one of the other. */
  private boolean meetsEveryQuorum() {
    return meetsEveryQuorumOf(replicas) && meetsEveryQuorumOf(outgoing());
  }

  /** A peer that is catching up may have forgotten too, so it counts only if all have answered. */
  private boolean meetsEveryQuorumOf(List<Address> list) {
    long sound = heardOf(list).stream().filter(RaftMessages.Report::caughtUp).count();
    return haveAllAnswered(list) || sound >= Quorums.meetingEveryMajority(list.size());
  }

  private boolean haveAllAnswered(List<Address> list) {
    return list.stream().allMatch(each -> each.equals(self) || reports.containsKey(each));
  }

  /** Returns the old list, if the furthest peer that has caught up is between two. */
  private List<Address> outgoing() {
    return reports.values().stream()
        .filter(RaftMessages.Report::caughtUp)
        .reduce((one, other) -> other.isAheadOf(one) ? other : one)
        .map(RaftMessages.Report::outgoing)
        .orElse(List.of());
  }

  private boolean seesLog() {
    return heard().stream().anyMatch(report -> report.lastIndex() > 0);
  }

  private boolean isMostEmpty() {
    long blankPeers = heardOf(replicas).stream().filter(RaftMessages.Report::isBlank).count();
    return disk.isBlank() && seesLog() && 1 + blankPeers > replicas.size() / 2;
  }

  /** Disks that were emptied after this replica had found its leader hide nothing from it. */
  private boolean awaitsDisks() {
    return bound == null && isMostEmpty();
  }

  void applied(long index) {
    if (leader != null && index >= leader.lastIndex() && mayFollow(leader.term())) {
      floorTerm = leader.term();
      catchUp();
    }
  }

  /** This replica has won an election, or has copied the winner. */
  void catchUp() {
    disk.setRefilling(false);
    polled = true;
    caughtUp = true;
  }

  /**
   * An operator gives up what is missing. The election needs all who are present, so the best wins.
   */
  void acceptLoss(BeginHistory order) {
    if (!caughtUp && disk.isBlank()) {
      disk.setRefilling(true);
    }
    lossAccepted = true;
    polled = true;
    replicas = order.replicas();
    present = order.present();
    orderedTerm = Math.max(orderedTerm, order.term());
    floorTerm = Math.max(floorTerm, order.term());
  }

  boolean isBeginningHistory() {
    return !present.isEmpty();
  }

  /** This replica has caught up, and knows the new history's leader. */
  void historyHasBegun() {
    present = List.of();
  }

  /**
   * Whether a term is of a history that began without this replica, and would overwrite its log.
   */
  boolean isLeftOutOf(long term) {
    return Terms.leapsPast(term, Math.max(disk.term(), orderedTerm))
        && disk.lastIndex() > 0
        && !disk.isBlank();
  }

  /** Begins a round in which this replica asks for the votes of its {@link ReplicaLists}. */
  <G> Election<G> election(List<List<Address>> lists, long nowNanos) {
    return isBeginningHistory()
        ? Election.unanimous(self, present, nowNanos)
        : Election.among(withLostGrowth(lists), self, caughtUp, nowNanos);
  }

  /**
   * A peer's log has the longer list alone only once the growth is committed. If this log lacks
   * that, the votes of the shorter list prove nothing, since all of it may have lost the same.
   */
  private List<List<Address>> withLostGrowth(List<List<Address>> lists) {
    Stream<List<Address>> grown =
        reports.values().stream()
            .filter(report -> !isExcused() && !report.isBlank() && !isOfOtherHistory(report))
            .filter(report -> report.outgoing().isEmpty())
            .map(RaftMessages.Report::replicas)
            .filter(logged -> logged.size() > lists.get(0).size());
    return Stream.concat(lists.stream(), grown).distinct().toList();
  }

  /** Returns what keeps this replica from going on, if that is lost data. */
  @Nullable Loss loss() {
    if (isExcused()) {
      return null;
    } else if (!polled) {
      return ofOtherHistory.isEmpty() ? null : Loss.OTHER_HISTORY;
    } else if (awaitsDisks()) {
      return Loss.MOST_EMPTY;
    } else if (!hasLog() && !seesLog()) {
      return orderedToBegin && disk.lastIndex() == 0 ? null : Loss.ALL_EMPTY;
    }
    boolean led = leader != null && mayFollow(leader.term());
    return !led && committed().isAheadOf(bestCandidate) ? Loss.ROLLED_BACK : null;
  }

  /** Whether this replica, if it has no log, may take part in its group's first election. */
  boolean mayBeginLog() {
    return polled && !seesLog() && (isExcused() || (orderedToBegin && committed != null));
  }

  /** Whether a replica that has no peers may elect itself. */
  boolean mayLeadAlone() {
    return isExcused() || (disk.lastIndex() == 0 ? mayBeginLog() : mayElect(bestCandidate));
  }

  boolean hasLog() {
    return disk.lastIndex() > 0 && !disk.isBlank();
  }

  /** Returns what no log goes beyond, if every replica has restarted and has said so. */
  @Nullable LogPosition endOfEveryLog() {
    List<RaftMessages.Report> heard = heard();
    if (isExcused()
        || heard.size() < peers().size()
        || heard.stream().anyMatch(RaftMessages.Report::caughtUp)) {
      return null;
    }
    long index =
        heard.stream()
            .mapToLong(RaftMessages.Report::lastIndex)
            .reduce(disk.lastIndex(), Math::max);
    return index == 0 ? null : new LogPosition(Math.max(disk.term(), highestReported()), index);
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

  /** Returns the highest term that this replica has heard of. */
  long highestTerm() {
    return Math.max(Math.max(highestReported(), disk.term()), committed().term());
  }

  private long highestReported() {
    return heard().stream().mapToLong(RaftMessages.Report::term).max().orElse(0);
  }

  /** Returns the furthest that the other servers know the group to have committed. */
  LogPosition committed() {
    return Objects.requireNonNullElse(committed, LogPosition.NONE);
  }

  boolean mayFollow(long term) {
    return polled
        && term >= floorTerm
        && !isLeftOutOf(term)
        && (isExcused() || ((bound != null || mayJoinLog()) && term >= committed().term()));
  }

  /** Whether to vote for a candidate whose log ends at {@code last}. It may be this replica. */
  boolean mayVote(long term, LogPosition last) {
    return !isLeftOutOf(term) && mayElect(last) && term > floorTerm;
  }

  /** The same, in whatever term. */
  boolean mayElect(LogPosition last) {
    if (last.isAheadOf(bestCandidate)) {
      bestCandidate = last;
    }
    if (!polled || isExcused()) {
      return polled;
    }
    return last.index() == 0
        ? mayBeginLog()
        : (countsInFull(last) || mayJoinLog()) && committed != null && !committed.isAheadOf(last);
  }

  /** Whether a log that ends there holds all that this replica may have helped to commit. */
  boolean countsInFull(LogPosition last) {
    return caughtUp || (bound != null && !bound.isAheadOf(last));
  }

  /** Until it has seen the log in a report, a blank replica has not counted who else is blank. */
  private boolean mayJoinLog() {
    return !disk.isBlank() || (disk.isRefilling() && seesLog() && !isMostEmpty());
  }

  private boolean isExcused() {
    return caughtUp || lossAccepted;
  }

  /** Says what a replica that has not caught up is waiting for. */
  String awaited() {
    if (!polled) {
      return "an answer from " + peers().stream().filter(p -> !reports.containsKey(p)).toList();
    }
    if (leader == null && committed == null) {
      return "a leader, or for most coordinators to say how far the group had committed";
    }
    return leader == null || leader.term() < floorTerm
        ? "a leader, whose election may need every replica"
        : "the leader's entries up to " + leader.lastIndex();
  }

  private List<RaftMessages.Report> heard() {
    return heardOf(peers());
  }

  private List<RaftMessages.Report> heardOf(List<Address> list) {
    return list.stream().map(reports::get).filter(Objects::nonNull).toList();
  }

  private List<Address> peers() {
    return Stream.concat(replicas.stream(), outgoing().stream())
        .distinct()
        .filter(replica -> !replica.equals(self))
        .toList();
  }
}
