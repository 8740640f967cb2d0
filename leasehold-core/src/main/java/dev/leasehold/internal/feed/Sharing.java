package dev.leasehold.internal.feed;

import dev.leasehold.internal.feed.ConsumerState.Holder;
import dev.leasehold.internal.feed.ConsumerState.Part;
import dev.leasehold.internal.feed.FeedCalls.Link;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Feeds;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A worker's dealings with its consumer's key. In each round it reads the {@link ConsumerState},
 * asks the coordinator which of its workers still have a lease, and writes back its own cursors and
 * claims. No worker is thought dead for being quiet.
 *
 * <p>One that has lost the store offers its parts, and goes on holding them until a worker that
 * reaches the store asks. So nothing moves while a shard is down for all. One whose handler hangs
 * does the same, but keeps a part on which another has hung before, or one item could stop them
 * all. The one that hung first is then interrupted, so that it can take the other parts.
 */
final class Sharing {
  /** A crash repeats the work of about this long. */
  private static final long ROUND_NANOS = Timing.SECOND_NANOS;

  /** The gap while a part starts or changes hands, and the longest after a lost race. */
  private static final long QUICK_ROUND_NANOS = 200 * Timing.MILLISECOND_NANOS;

  /** An idle cursor is saved too, so that its age shows whether anyone is reading. */
  private static final long IDLE_SAVE_NANOS = 10 * Timing.SECOND_NANOS;

  /** Every holder may leave at once, and each wins one race. The rest is for those that stay. */
  private static final int MOST_RACES_AT_LEAVING = 4 * Feeds.PARTS;

  private enum Stage {
    WORKING,
    /** It begins no batch, and waits for the last one. */
    FINISHING,
    LEAVING,
    LEFT
  }

  private final String key;
  private final long number;
  private final FeedCalls calls;
  private final Delivery delivery;
  private final RandomGenerator random;

  /** The term of each part that is being delivered. */
  private final Map<Integer, Long> held = new HashMap<>();

  /** What the last round learned of the parts that concern this worker. */
  private Map<Integer, Link> links = Map.of();

  /** The key's value as the last round left it. */
  private byte @Nullable [] seen;

  private Stage stage = Stage.WORKING;
  private long round;
  private boolean loading;
  private long nextRoundNanos = Long.MIN_VALUE;
  private long asksFromNanos = Long.MIN_VALUE;
  private long savedBatches;
  private long savedNanos;
  private int racesAtLeaving;

  Sharing(String key, long number, FeedCalls calls, Delivery delivery, RandomGenerator random) {
    this.key = key;
    this.number = number;
    this.calls = calls;
    this.delivery = delivery;
    this.random = random;
    savedNanos = calls.clock().nanos() - ROUND_NANOS;
  }

  /** Begins to leave. Unless {@code atOnce}, the batch that is being handled ends first. */
  void leave(boolean atOnce) {
    held.keySet().forEach(part -> delivery.setLeaving(part, true));
    if (stage == Stage.WORKING) {
      stage = Stage.FINISHING;
    }
    if (stage == Stage.FINISHING && (atOnce || !delivery.isBusy())) {
      stage = Stage.LEAVING;
      begin();
    }
  }

  boolean hasLeft() {
    return stage == Stage.LEFT;
  }

  int racesAtLeaving() {
    return racesAtLeaving;
  }

  void tick() {
    if (stage == Stage.FINISHING) {
      leave(false);
    } else if ((stage == Stage.LEAVING || (stage == Stage.WORKING && calls.isLeased()))
        && calls.clock().nanos() >= nextRoundNanos) {
      if (loading) {
        load();
      } else {
        begin();
      }
    }
  }

  private void begin() {
    round++;
    load();
  }

  private void load() {
    loading = true;
    againAfter(ROUND_NANOS);
    Holder self = new Holder(calls.member(), number);
    // A read of the store may never end, and a later one may find an owner. The first answer
    // counts.
    calls.load(
        key,
        inThisRound(
            stored -> {
              round++;
              loading = false;
              againAfter(FeedCalls.PATIENCE_NANOS);
              loaded(stored, self);
            }));
  }

  private void againAfter(long nanos) {
    nextRoundNanos = calls.clock().nanos() + nanos;
  }

  private <T> Consumer<T> inThisRound(Consumer<T> step) {
    long present = round;
    return answer -> {
      if (round == present) {
        step.accept(answer);
      }
    };
  }

  private void loaded(FeedCalls.Stored stored, Holder self) {
    ConsumerState state =
        stored.value() != null
            ? ConsumerState.of(stored.value())
            : ConsumerState.first(
                stored.clusterId(), random.nextLong(), calls.clock().historyMillis());
    state.adoptInto(stored.clusterId());
    follow(state, self);
    if (stage == Stage.LEAVING || !isShared(state, self)) {
      checkLinks(stored, state, self);
    } else {
      // The list is newer than the state, so a worker that it lacks has not just joined.
      calls.listMembers(
          inThisRound(
              (Set<Long> living) -> {
                state.dismiss(worker -> !living.contains(worker.member()));
                checkLinks(stored, state, self);
              }));
    }
  }

  private void checkLinks(FeedCalls.Stored stored, ConsumerState state, Holder self) {
    calls.checkLinks(
        state.concerning(self),
        inThisRound(
            (Map<Integer, Link> checked) -> {
              if (checked.keySet().stream().anyMatch(part -> isBack(part, checked))) {
                // The others may have had the same outage, and must be able to withdraw offers.
                asksFromNanos = calls.clock().nanos() + 2 * ROUND_NANOS;
              }
              links = checked;
              plan(stored, state, self);
            }));
  }

  private boolean isBack(int part, Map<Integer, Link> checked) {
    return links.get(part) == Link.LOST && checked.get(part) != Link.LOST;
  }

  private boolean canServe(int part) {
    return links.get(part) == Link.ANSWERING
        && !delivery.hangs()
        && calls.clock().nanos() >= asksFromNanos;
  }

  private boolean isStopped(int part) {
    return links.get(part) == Link.LOST || delivery.hangs();
  }

  /**
   * Hands over what has been asked for, and offers, or no longer asks for, what is stopped here.
   */
  private void giveWay(ConsumerState state, Holder self) {
    for (int i = 0; i < Feeds.PARTS; i++) {
      Part part = state.parts.get(i);
      if (!held.containsKey(i)) {
        if (part.heir.equals(self) && isStopped(i)) {
          part.heir = Holder.NOBODY;
        }
      } else {
        giveWay(state, i, part);
      }
    }
    if (state.parts.stream().anyMatch(part -> part.isOffered() && !part.holder.equals(self))) {
      delivery.interruptIfVoid();
    }
  }

  private void giveWay(ConsumerState state, int i, Part part) {
    boolean busy = delivery.isBusyWith(i);
    part.suspect &= !delivery.hasCaughtUp(i);
    boolean staysHere = busy && (part.suspect || !delivery.hangs());
    if (!part.isAskedFor()) {
      part.heir = isStopped(i) && !staysHere ? part.holder : Holder.NOBODY;
    } else if (!staysHere) {
      part.suspect |= busy;
      state.handOver(part);
    }
  }

  private static boolean isShared(ConsumerState state, Holder self) {
    return state.workers().stream().anyMatch(worker -> worker.member() != self.member());
  }

  /** Delivers the parts that a stored state gives to this worker, and no others. */
  private void follow(ConsumerState state, Holder self) {
    for (int i = 0; i < Feeds.PARTS; i++) {
      Part part = state.parts.get(i);
      Long term = part.holder.equals(self) ? part.term : null;
      if (!Objects.equals(term, held.get(i))) {
        delivery.drop(i);
        held.remove(i);
        if (term != null) {
          held.put(i, term);
          delivery.begin(part.cursors, self.member());
        }
      }
      delivery.setSuspect(i, part.suspect);
      delivery.setLeaving(i, stage != Stage.WORKING || part.isAskedFor());
    }
    delivery.advance();
  }

  private void plan(FeedCalls.Stored stored, ConsumerState state, Holder self) {
    boolean leaves = stage == Stage.LEAVING;
    if (leaves) {
      state.dismiss(self::equals);
    } else {
      giveWay(state, self);
      state.claimShare(self, this::canServe);
    }
    long batches = delivery.batches();
    // Only a write takes the key from an owner that has lost the store, and so can offer nothing.
    boolean isQuiet = isShared(state, self) && Arrays.equals(stored.value(), seen);
    seen = stored.value();
    long unsavedNanos = calls.clock().nanos() - savedNanos;
    // Saves in every quick round would win the races against the write that those rounds wait for.
    boolean hasNews =
        ((isQuiet || batches != savedBatches) && unsavedNanos >= ROUND_NANOS / 2)
            || delivery.awaitsSave()
            || (!held.isEmpty() && unsavedNanos > IDLE_SAVE_NANOS);
    boolean changesParts = !Arrays.equals(state.toBytes(), stored.value());
    // One that leaves always writes, so that no earlier claim of its own can land afterwards.
    if (!leaves && !hasNews && !changesParts) {
      rest(state, self);
      return;
    }
    held.keySet().forEach(i -> state.parts.get(i).cursors = delivery.cursors(i));
    Runnable saved = delivery.beginSave();
    byte[] revised = state.revised().toBytes();
    calls.replace(
        key,
        stored.value(),
        revised,
        inThisRound(
            (Boolean replaced) -> {
              if (!replaced) {
                lostRace(changesParts);
                return;
              }
              seen = revised;
              saved.run();
              savedBatches = batches;
              savedNanos = calls.clock().nanos();
              stage = leaves ? Stage.LEFT : stage;
              follow(state, self);
              rest(state, self);
            }));
  }

  private void lostRace(boolean changesParts) {
    if (stage == Stage.LEAVING && !held.isEmpty() && racesAtLeaving < MOST_RACES_AT_LEAVING) {
      // Its process is about to end, and what it has not saved by then comes twice.
      racesAtLeaving++;
      begin();
    } else if (stage == Stage.WORKING && !held.isEmpty() && changesParts) {
      // A part's items wait meanwhile.
      againAfter(0);
    } else {
      againAfter(random.nextLong(held.isEmpty() ? ROUND_NANOS : QUICK_ROUND_NANOS));
    }
  }

  private boolean mayChangeHands(int i, Part part, Holder self) {
    return part.holder.equals(self)
        ? !part.heir.equals(Holder.NOBODY) || links.get(i) == Link.UNKNOWN
        : part.heir.equals(self) || links.get(i) == Link.UNKNOWN;
  }

  private void rest(ConsumerState state, Holder self) {
    boolean changesHands =
        links.keySet().stream().anyMatch(i -> mayChangeHands(i, state.parts.get(i), self));
    long nanos = changesHands || delivery.isStarting() ? QUICK_ROUND_NANOS : ROUND_NANOS;
    // Workers that began together would otherwise race in every round.
    againAfter(random.nextLong(nanos / 2, nanos));
  }
}
