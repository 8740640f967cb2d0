package dev.leasehold.sim.check;

import dev.leasehold.Limits;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The store's own record of what it accepted, checked as it is made. */
public final class Durable {
  private final World world;
  private final Map<Key, Past> pasts = new HashMap<>();

  /** The commits that were sent, by member and sequence; empty once one has landed. */
  private final Map<List<Long>, Optional<Commit>> undecided = new HashMap<>();

  private final List<Commit> decisions = new ArrayList<>();
  private final Map<Integer, List<Integer>> earlier = new HashMap<>();

  private final Map<Integer, Long> landings = new HashMap<>();
  private long position;

  public Durable(World world) {
    this.world = world;
  }

  public void claimed(Key key, long epoch) {
    Past past = past(key);
    world.trace(() -> "STORE claim of " + key + " at epoch " + epoch);
    world.require(
        epoch >= past.epoch, "P3", () -> key + " was claimed at " + epoch + " after " + past.epoch);
    past.epoch = epoch;
  }

  /** Notes a commit that a member has sent, of which each shard will report only its own part. */
  public void sent(Commit commit) {
    undecided.putIfAbsent(List.of(commit.member(), commit.sequence()), Optional.of(commit));
  }

  /** A commit is decided, whole, when it is first acknowledged or its first part lands. */
  public void decided(Commit part) {
    Optional<Commit> whole =
        Objects.requireNonNull(
            undecided.put(List.of(part.member(), part.sequence()), Optional.empty()));
    whole.ifPresent(commit -> commit.writes().forEach(write -> committed(write)));
    whole.ifPresent(decisions::add);
  }

  /** Returns every commit so far, in the order in which they were decided. */
  public List<Commit> decisions() {
    return decisions;
  }

  /** From a commit's decision until a part lands, that part's keys must stand still. */
  public void landed(Commit part) {
    decided(part);
    for (Commit.Write write : part.writes()) {
      Past past = past(write.key());
      world.require(
          past.epoch == write.epoch() && past.version == write.row().version(),
          "P7",
          () -> write.key() + " changed between the parts of a commit");
    }
  }

  private void committed(Commit.Write write) {
    Key key = write.key();
    long epoch = write.epoch();
    Row row = write.row();
    Past past = past(key);
    // The store fills a patch from the last whole value, and this from the last value.
    past.value =
        write.isPatch()
            ? write
                .margins()
                .fill(Objects.requireNonNull(row.value()), Objects.requireNonNull(past.value))
            : row.value();
    past.heldLargeValue |=
        past.value != null && past.value.length > Limits.MAX_REMEMBERED_UPDATE_BYTES;
    int[] trail = Request.holdsTrail(key) ? Trails.decode(past.value) : null;
    world.trace(
        () ->
            "STORE commit of "
                + key
                + " at epoch "
                + epoch
                + ", version "
                + row.version()
                + ": "
                + Trails.print(trail));
    world.require(
        epoch == past.epoch,
        "P3",
        () -> key + " was written at epoch " + epoch + " after a claim at " + past.epoch);
    world.require(
        row.version() > past.version,
        "versions",
        () -> key + " went from version " + past.version + " to " + row.version());
    past.version = row.version();
    past.earlierCommittedNanos = past.committedNanos;
    past.committedNanos = world.now();
    past.isAcknowledged = false;
    past.lastRequests.clear();
    int kept = 0;
    if (trail != null && past.trail != null && trail[0] == past.trail[0]) {
      int[] old = past.trail;
      kept = old.length;
      world.require(
          trail.length >= kept && Arrays.equals(trail, 0, kept, old, 0, kept),
          "P1",
          () -> key + " went from " + Trails.print(old) + " to " + Trails.print(trail));
    } else {
      past.replacedNanos = world.now();
    }
    for (int i = kept; trail != null && i < trail.length; i++) {
      int request = trail[i];
      boolean first = past.predecessors.put(request, i == 0 ? Step.ABSENT : trail[i - 1]) == null;
      if (past.lastRequest != 0) {
        earlier.computeIfAbsent(request, k -> new ArrayList<>()).add(past.lastRequest);
      }
      past.lastRequest = request;
      past.lastRequests.add(request);
      landings.putIfAbsent(request, position);
      world.require(first, "P6", () -> "#" + request + " landed twice on " + key);
    }
    past.trail = trail;
    long expiresMillis = ExpiryHeader.millis(past.value);
    Long before = past.expiries.put(Trails.head(trail), expiresMillis);
    world.require(
        trail == null || before == null || before == expiresMillis,
        "expiry",
        () -> key + " went from expiring at " + before + " to " + expiresMillis + " with no write");
    past.trails.add(trail);
    past.trailsByVersion.put(row.version(), trail);
    past.positions.put(row.version(), position);
  }

  /** Returns what each commit of a key left, in their order. */
  Map<Long, int @Nullable []> trailsByVersion(int key) {
    return past(key).trailsByVersion;
  }

  /** Returns the last position before a commit was decided. */
  long position(int key, long version) {
    return Objects.requireNonNull(past(key).positions.get(version), "no commit has that version");
  }

  /** Returns how many commits a key has had. */
  public int commits(int key) {
    return past(key).trails.size() - 1;
  }

  /**
   * Does the same, but leaves out a last commit that its owner may not be showing yet: one that is
   * recent, and of which no caller has heard.
   */
  public int commitsShown(int key) {
    Past past = past(key);
    long hiddenNanos = Timing.surelyAfter(Timing.SHOW_OLD_VALUE_MILLIS * World.MILLISECOND);
    boolean isRecent = past.committedNanos > world.now() - hiddenNanos;
    return commits(key) - (isRecent && !past.isAcknowledged ? 1 : 0);
  }

  /**
   * Hears that a caller has been told that a request left this state in a key. A deletion leaves no
   * trace, so it counts if only the last commit can have been it.
   */
  void acknowledged(int key, int state, long calledNanos) {
    Past past = past(key);
    past.isAcknowledged |=
        past.lastRequests.contains(state) || past.earlierCommittedNanos < calledNanos;
  }

  /** Whether a commit gave a key this version and value. */
  public boolean hasCommitted(int key, long version, int @Nullable [] trail) {
    Map<Long, int @Nullable []> trails = trailsByVersion(key);
    return trails.containsKey(version) && Arrays.equals(trails.get(version), trail);
  }

  /** Returns the key's value after so many commits, and each one since. */
  public List<int @Nullable []> trailsSince(int key, int commits) {
    List<int @Nullable []> trails = past(key).trails;
    return trails.subList(commits, trails.size());
  }

  /** Returns the key's durable value. */
  public int @Nullable [] trail(int key) {
    return past(key).trail;
  }

  /** Returns when the key's durable value expires. */
  public long expiresMillis(int key) {
    return ExpiryHeader.millis(past(key).value);
  }

  /** Returns when a state was to expire, or null if it was overwritten within its commit. */
  @Nullable Long expiresMillis(int key, int state) {
    return past(key).expiries.get(state);
  }

  /** Returns the state that a request extended, or {@link Step#NONE} if no commit showed it. */
  int predecessor(int key, int request) {
    return past(key).predecessors.getOrDefault(request, Step.NONE);
  }

  /**
   * Whether a write is durable by now. One that shared its commit with a later put or delete left
   * no trace, so any such commit since {@code sinceNanos} excuses it.
   */
  boolean holds(int key, int request, long sinceNanos) {
    return predecessor(key, request) != Step.NONE || past(key).replacedNanos >= sinceNanos;
  }

  boolean hasHeldLargeValue(int key) {
    return past(key).heldLargeValue;
  }

  /** Numbers a call or an answer, in one order with the commits. */
  long nextPosition() {
    return ++position;
  }

  /** Returns the position at which a request first showed in a commit, or 0 if it never did. */
  long landing(int request) {
    return landings.getOrDefault(request, 0L);
  }

  /** Returns, for each key that a request shows in, the request that showed there before it. */
  List<Integer> earlier(int request) {
    return earlier.getOrDefault(request, List.of());
  }

  private Past past(int key) {
    return past(Request.key(key));
  }

  private Past past(Key key) {
    return pasts.computeIfAbsent(key, k -> new Past());
  }

  private static final class Past {
    final Map<Integer, Integer> predecessors = new HashMap<>();
    final Map<Integer, Long> expiries = new HashMap<>(Map.of(Step.ABSENT, ExpiryHeader.NEVER));
    final List<int @Nullable []> trails = new ArrayList<>(Collections.singletonList(null));
    final Map<Long, int @Nullable []> trailsByVersion = new LinkedHashMap<>();
    final Map<Long, Long> positions = new HashMap<>();
    byte @Nullable [] value;
    int @Nullable [] trail;
    int lastRequest;
    long epoch;
    long version;
    long replacedNanos = -1;
    long committedNanos = Long.MIN_VALUE;
    long earlierCommittedNanos = Long.MIN_VALUE;

    /** The requests that the last commit shows, and whether any of its callers has heard of it. */
    final List<Integer> lastRequests = new ArrayList<>();

    boolean isAcknowledged;
    boolean heldLargeValue;
  }
}
