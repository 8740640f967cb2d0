package dev.leasehold.sim.check;

import dev.leasehold.sim.check.Position.Path;
import java.nio.IntBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Searches for one order of all steps, over all keys, that explains every answer, agrees with the
 * order of commits, and puts no step before one that had ended when it started: strict
 * serializability, which for one key is linearizability.
 *
 * <p>An order that it finds counts once {@link Replay} has accepted it. These rules keep the search
 * short, and none loses an order, so an objection means that there is none:
 *
 * <ul>
 *   <li>A step waits for those that {@link Precedence} puts before it.
 *   <li>A step that writes nothing is placed as soon as it fits.
 *   <li>A value is never overwritten while a step that saw it is unplaced, since it cannot return.
 *   <li>All values that no step names count as one.
 *   <li>A position is dropped if it was reached before with only some of its uncertain steps.
 *   <li>Of steps that are alike, only the one that ended first is tried.
 *   <li>An uncertain step is tried only where some other step may need what it leaves.
 * </ul>
 *
 * <p>Quicker searches go first, which compare positions by how many uncertain steps they used, and
 * not by which. They can miss an order, so they are believed only when they find one. So is one
 * that leaves out most uncertain steps. It and the first full search also drop each position that a
 * {@link SingleKey} rules out, which is costly.
 */
public final class Serializer {
  private static final int MAX_POSITIONS = 300_000;

  /** The state of a key whose value no step names. */
  private static final int UNSEEN = Integer.MAX_VALUE;

  /** A kind of next step. One helps if it leaves a state that the first step to end waits for. */
  private enum Choice {
    HELPING_EXPIRY,
    HELPING_CERTAIN,
    HELPING_UNCERTAIN,
    CERTAIN,
    UNCERTAIN
  }

  /**
   * Orders in which to try them. A delete that is spent early may be missed a thousand steps later,
   * which is too far to go back, and each plan spends other ones first.
   */
  private static final List<List<Choice>> PLANS =
      List.of(
          plan(Choice.HELPING_CERTAIN, Choice.HELPING_UNCERTAIN, Choice.CERTAIN),
          plan(Choice.HELPING_CERTAIN, Choice.CERTAIN, Choice.HELPING_UNCERTAIN),
          plan(Choice.HELPING_UNCERTAIN, Choice.HELPING_CERTAIN, Choice.CERTAIN));

  private final List<Step> certain;
  private final List<Step> uncertain;
  private final Map<Long, BitSet> witnesses = new HashMap<>();
  private final Set<Long> expiring = new HashSet<>();
  private final Set<Long> named = new HashSet<>();
  private final Map<List<?>, List<BitSet>> visited = new HashMap<>();
  private final Map<Integer, Integer> indexes = new HashMap<>();
  private final Map<Integer, List<Step>> followers = new HashMap<>();

  private final Precedence precedence;
  private final Position start;
  private Position farthest;
  private long positionsTried;

  Serializer(List<Step> steps, int keys) {
    start = new Position(new BitSet(), new BitSet(), new int[keys], null);
    certain =
        steps.stream().filter(Step::certain).sorted(Comparator.comparingLong(Step::start)).toList();
    uncertain = steps.stream().filter(step -> !step.certain()).toList();
    precedence = new Precedence(certain);
    for (int i = 0; i < certain.size(); i++) {
      indexes.put(certain.get(i).request(), i);
      for (Step.Access access : certain.get(i).accesses()) {
        if (access.saw() > Step.ABSENT) {
          witnesses.computeIfAbsent(name(access.key(), access.saw()), k -> new BitSet()).set(i);
        }
      }
    }
    for (Step step : steps) {
      step.follows().forEach(at -> followers.computeIfAbsent(at, k -> new ArrayList<>()).add(step));
      for (Step.Access access : step.accesses()) {
        named.add(name(access.key(), access.saw()));
        named.add(name(access.key(), access.sawNot()));
        if (step.isExpiry()) {
          expiring.add(name(access.key(), access.saw()));
        }
      }
    }
    farthest = start;
  }

  /**
   * How a search ended.
   *
   * @param finished false if there were too many orders to try
   * @param objection why no order exists, if none does
   */
  public record Verdict(boolean finished, @Nullable String objection) {
    boolean passed() {
      return finished && objection == null;
    }
  }

  /** Searches, with all keys absent at the start. */
  public static Verdict judge(List<Step> steps, int keys) {
    return judge(steps, keys, Serializer::searchInTurn);
  }

  static Verdict judge(List<Step> steps, int keys, Function<Serializer, Verdict> search) {
    Serializer serializer = new Serializer(steps, keys);
    Verdict verdict = search.apply(serializer);
    if (verdict.passed()) {
      Optional<String> flaw = Replay.flaw(steps, serializer.farthest.order(), keys);
      if (flaw.isPresent()) {
        throw new IllegalStateException("The search found a false order; " + flaw.get());
      }
    }
    return verdict;
  }

  private static List<Choice> plan(Choice second, Choice third, Choice fourth) {
    return List.of(Choice.HELPING_EXPIRY, second, third, fourth, Choice.UNCERTAIN);
  }

  private Verdict searchInTurn() {
    for (List<Choice> plan : PLANS) {
      Verdict quick = search(start, plan, Serializer::isNoLarger, List.of());
      if (quick.passed()) {
        return quick;
      }
    }
    Serializer likely = withoutUncertainValues();
    if (likely.searchWithSingleKeys().passed()) {
      farthest = likely.farthest;
      return new Verdict(true, null);
    }
    Verdict full = searchWithSingleKeys();
    for (int i = 1; i < PLANS.size() && !full.finished; i++) {
      full = search(start, PLANS.get(i), Serializer::isSubset, List.of());
    }
    return full;
  }

  /** A value that neither a caller nor the store has shown was most likely never written. */
  private Serializer withoutUncertainValues() {
    Stream<Step> deletes =
        uncertain.stream()
            .filter(step -> step.accesses().stream().allMatch(at -> at.wrote() <= Step.ABSENT));
    return new Serializer(Stream.concat(certain.stream(), deletes).toList(), start.states.length);
  }

  Verdict searchWithSingleKeys() {
    int keys = start.states.length;
    List<SingleKey> parts =
        IntStream.range(0, keys).mapToObj(k -> new SingleKey(k, keys, certain, uncertain)).toList();
    return search(start, PLANS.get(0), Serializer::isSubset, parts);
  }

  boolean hasNoOrderFrom(Position position) {
    return search(position, PLANS.get(0), Serializer::isSubset, List.of()).objection != null;
  }

  long positionsTried() {
    return positionsTried;
  }

  /**
   * Takes the test of whether having used some uncertain steps is as good as having used others.
   */
  private Verdict search(
      Position from, List<Choice> plan, BiPredicate<BitSet, BitSet> asGood, List<SingleKey> parts) {
    visited.clear();
    // Hundreds of steps may be ready at each position, so each successor is made when it is needed.
    ArrayDeque<Iterator<Position>> open = new ArrayDeque<>();
    open.push(List.of(from).iterator());
    long mostTried = positionsTried + MAX_POSITIONS;
    while (!open.isEmpty()) {
      if (!open.element().hasNext()) {
        open.pop();
        continue;
      }
      Position position = placeReads(open.element().next());
      if (position.placed.cardinality() > farthest.placed.cardinality()) {
        farthest = position;
      }
      if (position.placed.cardinality() == certain.size()) {
        return new Verdict(true, null);
      }
      if (visit(position, asGood) && parts.stream().noneMatch(part -> part.rulesOut(position))) {
        if (++positionsTried > mostTried) {
          return new Verdict(false, null);
        }
        List<Integer> ready = ready(position.placed);
        ready.sort(Comparator.comparingLong(i -> certain.get(i).end()));
        Step urgent = certain.get(ready.get(0));
        int[] byEnd = ready.stream().mapToInt(i -> i).toArray();
        for (int at = plan.size() - 1; at >= 0; at--) {
          Choice choice = plan.get(at);
          Predicate<Step> chosen = step -> choice(step, urgent, position.states) == choice;
          open.push(
              choice == Choice.CERTAIN || choice == Choice.HELPING_CERTAIN
                  ? placeCertain(position, byEnd, chosen)
                  : placeUncertain(position, urgent.end(), chosen));
        }
      }
    }
    return new Verdict(true, describeFarthest());
  }

  private Choice choice(Step step, Step urgent, int[] states) {
    for (Step.Access need : urgent.accesses()) {
      for (Step.Access write : step.accesses()) {
        if (write.key() == need.key()
            && write.wrote() != Step.NONE
            && !need.fits(states)
            && (need.fits(write.wrote()) || need.fits(lastState(write)))) {
          return step.certain()
              ? Choice.HELPING_CERTAIN
              : step.isExpiry() ? Choice.HELPING_EXPIRY : Choice.HELPING_UNCERTAIN;
        }
      }
    }
    return step.certain() ? Choice.CERTAIN : Choice.UNCERTAIN;
  }

  private int lastState(Step.Access write) {
    return expiring.contains(name(write.key(), write.wrote())) ? Step.ABSENT : write.wrote();
  }

  /** An expiry costs nothing, since its value never returns to need it again. */
  private BitSet spend(BitSet used, int index) {
    return uncertain.get(index).isExpiry() ? used : with(used, index);
  }

  /** Notes a position, and returns whether it may lead where no earlier one does. */
  private boolean visit(Position position, BiPredicate<BitSet, BitSet> asGood) {
    List<BitSet> uses =
        visited.computeIfAbsent(
            List.of(position.placed, IntBuffer.wrap(position.states)), k -> new ArrayList<>());
    for (BitSet used : uses) {
      if (asGood.test(used, position.used)) {
        return false;
      }
    }
    uses.removeIf(used -> asGood.test(position.used, used));
    return uses.add(position.used);
  }

  private Position placeReads(Position position) {
    BitSet placed = (BitSet) position.placed.clone();
    Path path = position.path;
    for (int before = -1; before < placed.cardinality(); ) {
      before = placed.cardinality();
      for (int index : ready(placed)) {
        Step step = certain.get(index);
        if (!step.writes() && step.fits(position.states) && followsAll(step, placed)) {
          placed.set(index);
          path = new Path(step, path);
        }
      }
    }
    return new Position(placed, position.used, position.states, path);
  }

  /** The step that ended first is tried first, and stands for later ones with the same effect. */
  private Iterator<Position> placeCertain(Position position, int[] ready, Predicate<Step> chosen) {
    Set<List<?>> tried = new HashSet<>();
    BitSet unplaced = (BitSet) position.placed.clone();
    unplaced.flip(0, certain.size());
    return Arrays.stream(ready)
        .filter(
            i -> {
              Step step = certain.get(i);
              return step.fits(position.states)
                  && chosen.test(step)
                  && !precedence.awaitsAny(i, unplaced)
                  && hidesNothing(step, position.states, with(position.placed, i))
                  && followsAll(step, position.placed)
                  && tried.add(likeness(step));
            })
        .mapToObj(i -> after(certain.get(i), position, with(position.placed, i), position.used))
        .iterator();
  }

  private Iterator<Position> placeUncertain(
      Position position, long firstEnd, Predicate<Step> chosen) {
    Set<List<?>> tried = new HashSet<>();
    return IntStream.range(0, uncertain.size())
        .filter(
            i -> {
              Step step = uncertain.get(i);
              return !position.used.get(i)
                  && step.start() < firstEnd
                  && step.fits(position.states)
                  && chosen.test(step)
                  && hidesNothing(step, position.states, position.placed)
                  && followsAll(step, position.placed)
                  && !isOvertaken(step, position)
                  && step.accesses().stream().anyMatch(access -> mayMatter(access, position))
                  && tried.add(likeness(step));
            })
        .mapToObj(i -> after(uncertain.get(i), position, position.placed, spend(position.used, i)))
        .iterator();
  }

  /**
   * Whether some step needs what an uncertain write leaves, or its expiry, and could come before
   * the key must change again. If no write of a step does, any order is as good without the step.
   */
  private boolean mayMatter(Step.Access write, Position position) {
    if (write.wrote() == Step.NONE) {
      return false;
    }
    int key = write.key();
    int last = lastState(write);
    Predicate<Step.Access> fits = access -> access.fits(write.wrote()) || access.fits(last);
    Predicate<Step.Access> needs =
        access -> access.key() == key && fits.test(access) && !access.fits(position.states[key]);
    long changedBy = Long.MAX_VALUE;
    for (int i = position.placed.nextClearBit(0);
        i < certain.size() && certain.get(i).start() < changedBy;
        i = position.placed.nextClearBit(i + 1)) {
      for (Step.Access access : certain.get(i).accesses()) {
        if (needs.test(access)) {
          return true;
        } else if (access.key() == key && (access.wrote() != Step.NONE || !fits.test(access))) {
          changedBy = Math.min(changedBy, certain.get(i).end());
        }
      }
    }
    for (int i = 0; i < uncertain.size(); i++) {
      Step step = uncertain.get(i);
      if (!position.used.get(i)
          && !step.isExpiry()
          && step.start() < changedBy
          && step.accesses().stream().anyMatch(needs)) {
        return true;
      }
    }
    return false;
  }

  private Position after(Step step, Position position, BitSet placed, BitSet used) {
    int[] states = step.after(position.states);
    step.accesses().forEach(at -> states[at.key()] = asSeen(at.key(), states[at.key()]));
    return new Position(placed, used, states, new Path(step, position.path));
  }

  /** Two steps that can both be next may change places in an order if they are equal in this. */
  private List<?> likeness(Step step) {
    return List.of(
        step.accesses().stream()
            .map(
                at ->
                    new Step.Access(at.key(), at.saw(), at.sawNot(), asSeen(at.key(), at.wrote())))
            .toList(),
        step.follows().stream().filter(request -> !indexes.containsKey(request)).toList(),
        followers(step));
  }

  private int asSeen(int key, int state) {
    return state <= Step.ABSENT || named.contains(name(key, state)) ? state : UNSEEN;
  }

  /** Returns the unplaced steps that started before any unplaced one ended. */
  private List<Integer> ready(BitSet placed) {
    List<Integer> ready = new ArrayList<>();
    long firstEnd = Long.MAX_VALUE;
    for (int i = placed.nextClearBit(0);
        i < certain.size() && certain.get(i).start() < firstEnd;
        i = placed.nextClearBit(i + 1)) {
      ready.add(i);
      firstEnd = Math.min(firstEnd, certain.get(i).end());
    }
    return ready;
  }

  private boolean followsAll(Step step, BitSet placed) {
    return step.follows().stream().map(indexes::get).allMatch(at -> at == null || placed.get(at));
  }

  /** Whether a step that must follow this uncertain one is in the order already. */
  private boolean isOvertaken(Step step, Position position) {
    return followers(step).stream()
        .anyMatch(
            follower ->
                follower.certain()
                    ? position.placed.get(Objects.requireNonNull(indexes.get(follower.request())))
                    : position.used.get(uncertain.indexOf(follower)));
  }

  private List<Step> followers(Step step) {
    return followers.getOrDefault(step.request(), List.of());
  }

  private boolean hidesNothing(Step step, int[] states, BitSet placed) {
    for (Step.Access access : step.accesses()) {
      BitSet seenBy = witnesses.get(name(access.key(), states[access.key()]));
      if (access.wrote() != Step.NONE && seenBy != null && !seenBy.stream().allMatch(placed::get)) {
        return false;
      }
    }
    return true;
  }

  private String describeFarthest() {
    StringBuilder text = new StringBuilder("with the keys at " + Arrays.toString(farthest.states));
    text.append(", none of these can be next:");
    for (int index : ready(farthest.placed)) {
      text.append("\n  ").append(certain.get(index));
      for (Step.Access access : certain.get(index).accesses()) {
        witnesses
            .getOrDefault(name(access.key(), farthest.states[access.key()]), new BitSet())
            .stream()
            .filter(i -> i != index && !farthest.placed.get(i))
            .limit(1)
            .forEach(i -> text.append("\n    before ").append(certain.get(i)));
      }
    }
    return text.toString();
  }

  private static long name(int key, int state) {
    return (long) key << 32 | state;
  }

  private static BitSet with(BitSet set, int index) {
    BitSet copy = (BitSet) set.clone();
    copy.set(index);
    return copy;
  }

  private static boolean isNoLarger(BitSet some, BitSet others) {
    return some.cardinality() <= others.cardinality();
  }

  private static boolean isSubset(BitSet some, BitSet all) {
    for (int i = some.nextSetBit(0); i >= 0; i = some.nextSetBit(i + 1)) {
      if (!all.get(i)) {
        return false;
      }
    }
    return true;
  }
}
