package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Network;
import dev.leasehold.sim.world.World;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * One run's cluster, traffic and faults. Each seed draws its own, and leaves much out, since a run
 * with a few kinds of call and of fault goes deeper into them than one with all.
 *
 * @param retention how long the store keeps receipts
 * @param bulky whether some values are hundreds of kilobytes
 * @param roomy whether members have room for thousands of keys even so
 * @param drift whether clocks run as far apart as {@link Timing} allows
 * @param oldBuilds the share of members that lack the game's procedures
 * @param inherited whether the coordinator begins on a log from before the store had fences
 * @param smallMembers the share of members with room for about two keys and three calls
 * @param calls what sessions draw from; a kind that is listed twice is twice as likely
 * @param callerIds the share of writes that bring their own id
 * @param echoes the share of answers that a read at the owner follows at once
 * @param expiring whether writes give keys a time to live
 * @param market whether most calls are transfers between any two keys, some far busier than others
 */
record Mix(
    int members,
    int keys,
    int shards,
    int partitions,
    MovePolicy policy,
    Duration retention,
    long roundNanos,
    long timeoutNanos,
    boolean bulky,
    boolean roomy,
    boolean drift,
    double oldBuilds,
    boolean inherited,
    double smallMembers,
    Network.Weather weather,
    List<Request.Kind> calls,
    double callerIds,
    double echoes,
    List<Faults.Kind> faults,
    boolean expiring,
    boolean market) {
  static final Duration DAY = Duration.ofHours(24);

  private static final long TIMEOUT_NANOS = 3 * SECOND;

  static Mix draw(World world, Faults.@Nullable Kind favourite, Set<Extra> extras) {
    SplittableRandom random = world.random();
    List<Request.Kind> calls = some(world, Request.Kind.values(), 0.5);
    calls.addAll(
        List.of(
            Request.Kind.GET,
            world.pick(List.of(Request.Kind.LAMBDA, Request.Kind.COMMAND, Request.Kind.TRANSFER))));
    double lot = random.nextDouble();
    boolean market = lot >= 0.1 && lot < 0.25;
    if (lot < 0.25) {
      // Loans and commits are shared only while transactions crowd in.
      calls.addAll(Collections.nCopies(4 * calls.size(), Request.Kind.TRANSFER));
    }
    List<Faults.Kind> faults =
        some(
            world,
            Faults.Kind.values(),
            world.pick(List.of(0.0, 0.1, 0.2, 0.2, 0.4, 0.4, 0.4, 1.0)));
    if (favourite != null) {
      faults.addAll(Collections.nCopies(Math.max(1, faults.size()), favourite));
    }
    return new Mix(
        random.nextInt(2, 6),
        random.nextInt(2, 7),
        random.nextInt(1, 4),
        random.nextInt(1, 3),
        world.pick(List.of(MovePolicy.values())),
        world.chance(0.2) ? Duration.ofSeconds(random.nextInt(6, 24)) : DAY,
        world.between(MILLISECOND / 2, 20 * MILLISECOND),
        world.chance(0.2) ? world.between(200 * MILLISECOND, 8 * SECOND) : TIMEOUT_NANOS,
        world.chance(0.01),
        false,
        world.chance(0.7),
        world.chance(0.2) ? 0.5 : 0,
        world.chance(0.2),
        world.chance(0.2) ? 0.7 : 0,
        world.chance(0.2) ? Network.Weather.CALM : drawWeather(world),
        calls,
        world.pick(List.of(0.0, 0.2, 0.8)),
        world.pick(List.of(0.0, 0.3, 1.0)),
        faults,
        extras.contains(Extra.EXPIRY),
        market);
  }

  /** A plain cluster, for a scenario that brings its own traffic and faults. */
  static Mix plain(int members, int keys) {
    return plain(members, keys, MovePolicy.NEVER_MOVE);
  }

  static Mix plain(int members, int keys, MovePolicy policy) {
    return plain(members, keys, policy, false);
  }

  static Mix plain(int members, int keys, MovePolicy policy, boolean roomy) {
    return new Mix(
        members,
        keys,
        2,
        1,
        policy,
        DAY,
        MILLISECOND,
        TIMEOUT_NANOS,
        false,
        roomy,
        false,
        0,
        false,
        0,
        Network.Weather.CALM,
        List.of(),
        0,
        0,
        List.of(),
        false,
        false);
  }

  /** Whether nothing goes wrong, so that every call must succeed. Always moving can starve one. */
  boolean gentle() {
    return !calls.isEmpty()
        && faults.isEmpty()
        && weather.equals(Network.Weather.CALM)
        && smallMembers == 0
        && timeoutNanos >= TIMEOUT_NANOS
        && retention.equals(DAY)
        && policy != MovePolicy.ALWAYS_MOVE;
  }

  /** Returns the memory cap of a member that is not small. */
  long memoryBytes() {
    return bulky || roomy ? 4 << 20 : 32_000;
  }

  /** Whether nearly all calls are transfers. */
  boolean trading() {
    return Collections.frequency(calls, Request.Kind.TRANSFER) > calls.size() * 3 / 4;
  }

  Machine newMachine(World world, String name) {
    // The extremes are the rates that matter, and any two may differ by the whole margin.
    double edge = Timing.CLOCK_RATE_MARGIN_PERCENT / 201.0;
    Machine machine =
        new Machine(world, name, drift ? 1 + edge * world.random().nextInt(-1, 2) : 1);
    if (drift) {
      machine.jumpWallClock(world.random().nextInt(-2000, 2000));
    }
    return machine;
  }

  private static Network.Weather drawWeather(World world) {
    List<Double> shares = List.of(0.0, 0.0, 0.002, 0.01, 0.03, 0.1);
    return new Network.Weather(
        world.pick(shares),
        world.pick(shares),
        world.pick(shares),
        world.chance(0.3),
        world.between(MILLISECOND / 5, 10 * MILLISECOND),
        world.between(50 * MILLISECOND, 6 * SECOND));
  }

  private static <T> List<T> some(World world, T[] all, double share) {
    return new ArrayList<>(Arrays.stream(all).filter(each -> world.chance(share)).toList());
  }

  /**
   * Whether tries of a request carry times that have nothing to do with each other. That is safe
   * only within the retention.
   */
  boolean losesTimeOf(Request request) {
    return request.number() % 5 == 0
        && retention.equals(DAY)
        && !faults.contains(Faults.Kind.BREAK_WALL_CLOCK);
  }
}
