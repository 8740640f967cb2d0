package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.Mandate.Stage;
import dev.leasehold.server.fence.FenceMessages.AcceptSettings;
import dev.leasehold.server.fence.FenceMessages.AskFence;
import dev.leasehold.server.fence.FenceMessages.AskToCopy;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.fence.FenceMessages.Regain;
import dev.leasehold.server.fence.FenceMessages.Regained;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.FenceMessages.SomeSettings;
import dev.leasehold.server.fence.FenceMessages.WaitsForCopy;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the lease group's leader knows of the shards' fences. It keeps asking every shard, and
 * raises each fence that is below its own: that of a new shard, or of one that has lost its disks.
 * It also gives the latter its facts back.
 */
final class ShardFences {
  static final long ASK_GAP_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private final Mandate mandate;
  private final Rpc rpc;

  /** Whether this leader has led since before the cluster's shards could serve anybody. */
  private final boolean isFounder;

  private final Map<Integer, Shard> shards = new TreeMap<>();
  private final Map<Integer, FenceIs> answers = new TreeMap<>();

  /** The newest map, of the coordinator's and all the shards'. */
  private RangeMap map;

  private long reviewNanos = Long.MIN_VALUE;

  ShardFences(Mandate mandate, Rpc rpc) {
    this.mandate = mandate;
    this.rpc = rpc;
    this.isFounder = mandate.listed == Generation.FIRST && !mandate.isHeld();
    this.map = mandate.context.layout().shardMap();
  }

  RangeMap map() {
    return map;
  }

  /** Of a shard that was used before there were fences, only that much is known. */
  int highest() {
    return answers.values().stream()
        .mapToInt(answer -> Math.max(answer.highest(), answer.blank() ? 0 : Generation.FIRST))
        .max()
        .orElse(0);
  }

  /** Whether a shard's answer shows that no successor had been granted the store. */
  boolean confirms(int number, FenceIs answer) {
    boolean ours =
        answer.fence().equals(mandate.state().fence())
            || (mandate.isUpgrading() && answer.fence().equals(Fence.NONE));
    // A successor need not fence a shard that has no keys, so the word of one proves nothing.
    return ours
        && answer.map().share(number) > 0
        && (answer.sealed() == null || answer.sealed().next().share(number) > 0);
  }

  boolean anyMatch(Predicate<FenceIs> test) {
    return answers.values().stream().anyMatch(test);
  }

  /**
   * Returns the shards that may serve keys, and have given no such answer. Any other shard gets
   * keys only by a later move, which brings the source's fence along.
   */
  List<Integer> notYet(Predicate<FenceIs> wanted) {
    Set<Integer> serving = new TreeSet<>(map.owners());
    for (FenceIs answer : answers.values()) {
      if (answer.sealed() != null && answer.sealed().next().version() > map.version()) {
        serving.add(answer.sealed().to());
      }
    }
    serving.removeIf(shard -> answers.containsKey(shard) && wanted.test(answers.get(shard)));
    return List.copyOf(serving);
  }

  /** Sends what is due, and returns when to call it again. */
  long run(long now) {
    if (now >= reviewNanos) {
      reviewNanos = now + ASK_GAP_NANOS;
      review();
    }
    long nextNanos = reviewNanos;
    for (Shard shard : shards.values()) {
      nextNanos = Math.min(nextNanos, shard.run(now));
    }
    return nextNanos;
  }

  /** Follows the shards that are added and removed. */
  private void review() {
    RangeMap own = mandate.context.layout().shardMap();
    if (own.version() >= map.version()) {
      map = own;
    }
    for (int number = 0; number < map.groups().size(); number++) {
      Shard known = shards.get(number);
      if (known == null && !map.replicas(number).isEmpty()) {
        RangeMap listing = own.replicas(number).isEmpty() ? map : own;
        shards.put(
            number, new Shard(number, rpc.group(GroupId.shard(number), listing.replicas(number))));
      } else if (known != null && map.removed(number)) {
        known.group.retire(new AskFence());
        shards.remove(number);
        answers.remove(number);
      }
    }
  }

  /**
   * Every shard that has keys and has lost no disk has every setting that was acknowledged. If none
   * is whole, each may know something that the others and the coordinator's copy lack.
   */
  private boolean hasHeardFacts() {
    List<Shard> owners =
        map.owners().stream()
            .map(shards::get)
            .filter(Objects::nonNull)
            .filter(shard -> shard.digest != 0 && !shard.hasMoreSettings)
            .toList();
    return owners.size() == map.owners().size()
        || owners.stream().anyMatch(shard -> shard.waitingIn == 0);
  }

  void copyIsDue(int number) {
    Shard shard = shards.get(number);
    if (shard != null) {
      shard.dueNanos = Long.MIN_VALUE;
    }
  }

  void accept(AcceptSettings word) {
    Shard shard = shards.get(word.shard());
    if (shard != null && word.history() != 0 && shard.waitingIn == word.history()) {
      shard.acceptedIn = word.history();
    }
  }

  /** Returns the shards that only an operator's word can resume. */
  List<Integer> doubted() {
    return shards.values().stream()
        .filter(shard -> shard.waitingIn != 0 && hasHeardFacts() && shard.mayLackSettings())
        .map(shard -> shard.number)
        .toList();
  }

  private final class Shard {
    final int number;
    final ReplicaGroup group;
    boolean asking;
    long dueNanos = Long.MIN_VALUE;

    /** That of the facts which it last told, or 0. */
    long digest;

    /** See {@link ShardIs#waitingIn}. */
    long waitingIn;

    /** When that was first heard. */
    long waitingSinceNanos;

    /** The history for which an operator has accepted the settings that are left, or 0. */
    long acceptedIn;

    /** When the last question was sent to which it answered with all settings. */
    long wholeNanos = Long.MIN_VALUE;

    /** Of the settings that it last told: their digest, and those that have yet to be logged. */
    long settingsDigest;

    boolean hasSettings;

    /** Whether its last answer had only some of its settings. */
    boolean hasMoreSettings;

    List<HistorySetting> unlogged = new ArrayList<>();

    /** See {@link AskToCopy#copied}. */
    long copied;

    @Nullable Resume resumption;

    /** How many of its settings the shard has regained ahead of it. */
    int regained;

    Shard(int number, ReplicaGroup group) {
      this.number = number;
      this.group = group;
    }

    long run(long now) {
      unlogged.removeIf(mandate.facts::isLogged);
      if (unlogged.isEmpty() && copied != settingsDigest) {
        copied = settingsDigest;
        dueNanos = hasSettings ? now : dueNanos;
      }
      if (!asking && (now >= dueNanos || needsFence())) {
        asking = true;
        dueNanos = now + ASK_GAP_NANOS;
        group.call(nextCall(), reply -> answered(reply, now));
      }
      return asking ? Long.MAX_VALUE : dueNanos;
    }

    private Message nextCall() {
      Fence own = mandate.state().fence();
      if (needsFence()) {
        return own;
      }
      FenceIs last = answers.get(number);
      boolean ours = last != null && !own.equals(Fence.NONE) && last.fence().equals(own);
      GroupClock.Reading time = mandate.clock.read(mandate.context.log().replicas());
      if (!ours || waitingIn == 0 || time == null || !hasHeardFacts() || mayLackSettings()) {
        return new AskToCopy(digest, copied);
      }
      if (resumption == null || resumption.history() != waitingIn) {
        resumption = mandate.facts.resumption(waitingIn, time);
        regained = 0;
      }
      List<HistorySetting> all = resumption.settings();
      int end = Math.min(all.size(), regained + Resume.MOST_SETTINGS);
      Resume some =
          new Resume(
              waitingIn,
              resumption.versionFloor(),
              resumption.timeMillis(),
              all.subList(regained, end));
      return end < all.size() ? new Regain(some) : some;
    }

    /** Another shard's word from before this one's loss may lack the last setting. */
    boolean mayLackSettings() {
      return !mandate.facts.isComplete()
          && acceptedIn != waitingIn
          && !(isFounder && !mandate.hasHadMembers())
          && shards.values().stream().noneMatch(other -> other.wholeNanos >= waitingSinceNanos);
    }

    private boolean needsFence() {
      FenceIs last = answers.get(number);
      return last != null
          && last.fence().generation() < mandate.state().fence().generation()
          && mandate.state().stage() != Stage.SUPERSEDED
          && mandate.mayFence(number);
    }

    private void answered(Message reply, long askedNanos) {
      if (reply instanceof SomeSettings answer) {
        hasMoreSettings = true;
        heardFacts(answer.shard(), askedNanos);
      } else if (reply instanceof Regained answer) {
        regained += Resume.MOST_SETTINGS;
        dueNanos = Long.MIN_VALUE;
        heardFence(answer.standing(), askedNanos);
      } else if (reply instanceof WaitsForCopy answer) {
        hasMoreSettings = false;
        heardFacts(answer.shard(), askedNanos);
        if (hasAllSettings(answer.shard())) {
          mandate.facts.heardAll();
        }
      } else if (reply instanceof ShardIs answer) {
        heardFacts(answer, askedNanos);
      } else if (reply instanceof FenceIs answer) {
        boolean neededFence = needsFence();
        heardFence(answer, askedNanos);
        if (neededFence && !mandate.facts.isComplete()) {
          // It begins to serve.
          dueNanos = Long.MIN_VALUE;
        }
      }
    }

    private void heardFacts(ShardIs answer, long askedNanos) {
      if (waitingIn != answer.waitingIn()) {
        waitingIn = answer.waitingIn();
        waitingSinceNanos = rpc.now();
      }
      if (answer.facts() != null) {
        digest = answer.facts().digest();
        settingsDigest = answer.facts().settingsDigest();
        hasSettings = !answer.facts().settings().isEmpty();
        unlogged = new ArrayList<>(answer.facts().settings());
        mandate.facts.heard(answer.facts());
      }
      if (hasAllSettings(answer)) {
        wholeNanos = askedNanos;
      }
      heardFence(answer.standing(), askedNanos);
    }

    private boolean hasAllSettings(ShardIs answer) {
      return !hasMoreSettings
          && answer.standing().map().share(number) > 0
          && (answer.waitingIn() == 0 || !mandate.mayHaveLostDisks(number));
    }

    private void heardFence(FenceIs answer, long askedNanos) {
      asking = false;
      answers.put(number, answer);
      if (answer.map().version() > map.version()) {
        map = answer.map();
        reviewNanos = Long.MIN_VALUE;
      }
      if (confirms(number, answer)) {
        mandate.confirmed(askedNanos);
      }
    }
  }
}
