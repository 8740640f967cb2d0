package dev.leasehold.sim.check;

import static dev.leasehold.internal.value.ExpiryHeader.NEVER;

import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * P10. To the {@link Serializer}, an expiry is a delete that nobody asked for. It may happen once,
 * to one state, and only after some member's clock has shown that state's time. So a key that
 * returns, or goes early, leaves no order. This also checks each state's time against its request,
 * and that no call sees a state whose time had passed on every clock.
 */
public final class Expiries {
  private record Start(Request request, long nanos, long lowestMillis, int toldBefore) {}

  private final World world;
  private final Durable durable;
  private final Supplier<List<Machine>> members;
  private final Map<Integer, Start> starts = new HashMap<>();

  /** For the highest time that a clock had shown, the last position at which that was so. */
  private final TreeMap<Long, Long> positions = new TreeMap<>(Map.of(Long.MIN_VALUE, 0L));

  /** The same for the highest time from which a life could count. */
  private final TreeMap<Long, Long> birthPositions = new TreeMap<>(positions);

  /** The coordinator's time at each member, which the member counts on by its monotonic clock. */
  private final Map<Machine, Long> toldAheadMillis = new HashMap<>();

  /** How much later a life counts from, at a member whose coordinators' clocks had no majority. */
  private final Map<Machine, Long> disputeMillis = new HashMap<>();

  /** Each time that a member was told, in order. */
  private final List<Long> told = new ArrayList<>();

  private long highestToldMillis = Long.MIN_VALUE;
  private boolean anyLife;

  public Expiries(World world, Durable durable, Supplier<List<Machine>> members) {
    this.world = world;
    this.durable = durable;
    this.members = members;
  }

  /** Hears that the member on a machine has been told the coordinator's time. */
  public void told(Machine machine, long millis, long latestMillis) {
    highestToldMillis = highestBirthMillis();
    disputeMillis.put(machine, latestMillis - millis);
    toldAheadMillis.put(machine, millis - machine.peekNanos() / World.MILLISECOND);
    told.add(millis);
  }

  private long toldMillis(Machine machine, long nanos) {
    Long aheadMillis = toldAheadMillis.get(machine);
    return aheadMillis == null ? machine.peekWallMillis() : aheadMillis + nanos / World.MILLISECOND;
  }

  private long lowestMillis(Machine machine) {
    return Math.min(machine.peekWallMillis(), toldMillis(machine, machine.leastNanosToCome()));
  }

  /** A life may also count from the coordinator's time, but no key ends by that alone. */
  private long highestBirthMillis() {
    long millis =
        members.get().stream()
            .mapToLong(
                each -> toldMillis(each, each.peekNanos()) + disputeMillis.getOrDefault(each, 0L))
            .max()
            .orElse(0);
    return Math.max(highestToldMillis, millis);
  }

  void started(Request request) {
    anyLife |= request.livesMillis().stream().anyMatch(life -> life != 0);
    long lowest =
        anyLife ? members.get().stream().mapToLong(this::lowestMillis).min().orElseThrow() : 0;
    starts.put(request.number(), new Start(request, world.now(), lowest, told.size()));
  }

  void reached(long position) {
    if (anyLife) {
      positions.put(highestMillis(), position);
      birthPositions.put(Math.max(highestMillis(), highestBirthMillis()), position);
    }
  }

  private long highestMillis() {
    return members.get().stream().mapToLong(Machine::highestWallMillis).max().orElseThrow();
  }

  /** Checks the times of the steps, and returns the expiries that may have come between them. */
  List<Step> among(List<Step> steps) {
    if (!anyLife) {
      return List.of();
    }
    steps.forEach(this::checkTimes);
    // A state that was seen by the write that replaced it did not expire, which shortens the
    // search.
    Set<List<Integer>> replaced =
        steps.stream()
            .filter(Step::certain)
            .flatMap(step -> step.accesses().stream())
            .filter(access -> access.wrote() != Step.NONE)
            .map(access -> List.of(access.key(), access.saw()))
            .collect(Collectors.toSet());
    long lastMillis = highestMillis();
    List<Step> expiries = new ArrayList<>();
    for (Step step : steps) {
      for (Step.Access access : step.accesses()) {
        Long millis = durable.expiresMillis(access.key(), access.wrote());
        if (access.wrote() > Step.ABSENT
            && !replaced.contains(List.of(access.key(), access.wrote()))
            && (millis == null || millis <= lastMillis)) {
          long start = Math.max(step.start(), millis == null ? 0 : positionBefore(millis));
          Step.Access delete =
              new Step.Access(access.key(), access.wrote(), Step.NONE, Step.ABSENT);
          expiries.add(
              new Step(
                  -1 - expiries.size(), start, Long.MAX_VALUE, false, List.of(delete), List.of()));
        }
      }
    }
    return expiries;
  }

  private long positionBefore(long millis) {
    return positions.lowerEntry(millis).getValue();
  }

  private void checkTimes(Step step) {
    Start start = Objects.requireNonNull(starts.get(step.request()));
    boolean jumped = members.get().stream().anyMatch(each -> each.jumpedNanos() >= start.nanos);
    long fromMillis =
        told.subList(start.toldBefore, told.size()).stream()
            .reduce(jumped ? Long.MIN_VALUE : start.lowestMillis, Math::min);
    for (int at = 0; at < step.accesses().size(); at++) {
      Step.Access access = step.accesses().get(at);
      Long seen = durable.expiresMillis(access.key(), access.saw());
      world.require(
          !step.certain() || seen == null || seen > fromMillis,
          "P10",
          () -> start.request + " saw #" + access.saw() + " after its time");
      Long millis = durable.expiresMillis(access.key(), access.wrote());
      world.require(
          access.wrote() <= Step.ABSENT
              || millis == null
              || isRight(millis, start.request, at, access, fromMillis, step.end()),
          "P10",
          () -> start.request + " left k" + access.key() + " to expire at " + millis);
    }
  }

  private boolean isRight(
      long millis, Request request, int at, Step.Access access, long fromMillis, long end) {
    Rules.Effect effect = request.effects().get(at);
    long life =
        effect == Rules.Effect.EXTEND_BRIEFLY
            ? Rules.BRIEF_LIFE.toMillis()
            : request.livesMillis().get(at);
    if (effect == Rules.Effect.EXTEND_FOR_GOOD
        || (life == 0 && request.kind() == Request.Kind.PUT)) {
      return millis == NEVER;
    } else if (life == 0) {
      Long before = durable.expiresMillis(access.key(), access.saw());
      return before == null || before == millis;
    }
    long writtenMillis = millis - life;
    return fromMillis <= writtenMillis
        && writtenMillis <= Math.max(highestMillis(), highestBirthMillis())
        && birthPositions.lowerEntry(writtenMillis).getValue() < end;
  }
}
