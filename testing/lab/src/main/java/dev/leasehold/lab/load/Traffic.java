package dev.leasehold.lab.load;

import dev.leasehold.lab.history.Recorder;
import dev.leasehold.lab.history.State;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.apache.commons.rng.UniformRandomProvider;
import org.apache.commons.rng.sampling.distribution.AliasMethodDiscreteSampler;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/** Draws one member's operations. One thread draws; any may call {@link #setAway}. */
public final class Traffic implements Draws {
  /** In {@code logins}, the share of operations that are the first on their key. */
  static final double LOGIN_SHARE = 0.05;

  private static final double CATALOGUE_READ_SHARE = 0.2;
  private static final long REWRITE_NANOS = TimeUnit.SECONDS.toNanos(10);

  /** Keys that are never written. They lie beyond the run's own, and those that hosts meet at. */
  private static final int FIRST_ABSENT_KEY = 1 << 30;

  private static final double PLAYER_SKEW = 0.8;
  private static final double SHARED_SKEW = 0.99;
  private static final double VISITOR_SHARE = 0.02;
  private static final int LAMBDA_ONE_IN = 20;

  private static final int COSTLY_ONE_IN = 200;
  private static final long COSTLY_GOLD = State.INITIAL_BALANCE * 3 / 2;

  /**
   * The other members' players that have come to this one.
   *
   * @param weight their activity, as a share of that of its own players
   * @param hosts how many members are left
   */
  private record Guests(IntSupplier players, double weight, int hosts) {}

  private final World world;
  private final Workload workload;
  private final int member;
  private final SplittableRandom random;
  private final long arrivalSeed;
  private final Seats seats;
  private final Market market;
  private final DiscreteSampler ranks;
  private final IntSupplier sharedKeys;
  private final double sharedWeight;
  private final DiscreteSampler catalogue;

  /** In {@code logins}, who has this member's seat of each rank now. */
  private final int[] seated;

  private int logins;
  private long elapsedNanos;
  private long nextRewriteNanos;
  private volatile Guests guests;

  /**
   * Starts a member's traffic.
   *
   * @param stream tells apart the processes of a run, so that each draws its own numbers
   */
  public Traffic(World world, int member, long stream) {
    this.world = world;
    this.member = member;
    workload = world.workload();
    random = new SplittableRandom(State.tag(world.seed()) ^ State.tag(~stream));
    arrivalSeed = random.nextLong();
    seats = new Seats(world);
    market = new Market(world, random);
    guests = noGuests(world.members());
    UniformRandomProvider source = random::nextLong;
    double skew = workload.isEven() ? 0 : PLAYER_SKEW;
    ranks = RejectionInversionZipfSampler.of(source, world.rows(), skew);
    catalogue = RejectionInversionZipfSampler.of(source, Workload.CATALOGUE_KEYS, SHARED_SKEW);
    seated =
        IntStream.range(0, workload == Workload.LOGINS ? world.rows() : 0)
            .map(rank -> seats.player(member, rank))
            .toArray();
    if (workload.isMarket()) {
      sharedKeys = () -> market.account(elapsedNanos);
      sharedWeight = 1;
      return;
    }
    if (workload == Workload.UNSTICKY) {
      DiscreteSampler any =
          RejectionInversionZipfSampler.of(source, world.firstExtra(), SHARED_SKEW);
      sharedKeys = () -> World.scatter(any.sample() - 1, world.firstExtra());
      sharedWeight = 1;
      return;
    }
    int[] banks = IntStream.range(0, world.banks()).filter(b -> world.shares(member, b)).toArray();
    boolean hot = workload == Workload.HOTKEY || workload == Workload.TWOBANKS;
    if (hot || banks.length == 0) {
      sharedKeys = () -> World.HOTTEST_KEY;
      sharedWeight = hot ? 1 : 0;
      return;
    }
    double[] heat = IntStream.of(banks).mapToDouble(Traffic::heat).toArray();
    DiscreteSampler ours = AliasMethodDiscreteSampler.of(source, heat);
    sharedKeys = () -> banks[ours.sample()];
    // A member whose banks are hot makes more bank calls, so the fleet's sum keeps the skew.
    double allHeat = IntStream.range(0, world.banks()).mapToDouble(Traffic::heat).sum();
    sharedWeight = Arrays.stream(heat).sum() / allHeat * world.members() / world.sharers();
  }

  private static double heat(int bank) {
    return Math.pow(bank + 1, -SHARED_SKEW);
  }

  @Override
  public long arrivalSeed() {
    return arrivalSeed;
  }

  @Override
  public void setAway(Set<Integer> away) {
    guests = away.contains(member) ? noGuests(world.members()) : guestsFrom(away);
  }

  private static Guests noGuests(int hosts) {
    return new Guests(() -> Recorder.NO_KEY, 0, hosts);
  }

  private Guests guestsFrom(Set<Integer> away) {
    int hosts = world.members() - away.size();
    int position = member - (int) away.stream().filter(other -> other < member).count();
    int rows = world.rows();
    IntStream.Builder players = IntStream.builder();
    DoubleStream.Builder heats = DoubleStream.builder();
    for (int home : new TreeSet<>(away)) {
      for (int rank = 0; rank < rows; rank++) {
        int player = seats.player(home, rank);
        if (world.refuge(player, hosts) == position) {
          players.add(player);
          heats.add(playerHeat(rank));
        }
      }
    }
    int[] keys = players.build().toArray();
    double[] heat = heats.build().toArray();
    if (keys.length == 0) {
      return noGuests(hosts);
    }
    DiscreteSampler sampler = AliasMethodDiscreteSampler.of(random::nextLong, heat);
    double own = IntStream.range(0, rows).mapToDouble(this::playerHeat).sum();
    return new Guests(() -> keys[sampler.sample()], Arrays.stream(heat).sum() / own, hosts);
  }

  private double playerHeat(int rank) {
    return workload.isEven() ? 1 : Math.pow(rank + 1, -PLAYER_SKEW);
  }

  @Override
  public double drawsPerOperation() {
    Guests now = guests;
    return (sharedDraws(now) + playerDraws(now)) / world.members();
  }

  private double sharedDraws(Guests now) {
    return workload.shared * sharedWeight * world.members() / now.hosts;
  }

  private double playerDraws(Guests now) {
    return (1 - workload.shared) * (1 + now.weight);
  }

  @Override
  public void advanceTo(long elapsedNanos) {
    this.elapsedNanos = elapsedNanos;
    seats.advanceTo(elapsedNanos);
  }

  @Override
  public void draw(Sink sink) {
    if (workload == Workload.CATALOGUE && elapsedNanos >= nextRewriteNanos) {
      rewriteCatalogue(sink);
    }
    Guests now = guests;
    double shared = sharedDraws(now);
    if (random.nextDouble() * (shared + playerDraws(now)) < shared) {
      operate(sharedKeys.getAsInt(), true, sink);
      return;
    }
    boolean isGuest = now.weight > 0 && random.nextDouble() * (1 + now.weight) >= 1;
    if (!isGuest
        && workload == Workload.LOGINS
        && random.nextDouble() * (1 - workload.shared) < LOGIN_SHARE) {
      logIn(sink);
      return;
    }
    int player = isGuest ? now.players.getAsInt() : playerOf(member);
    boolean visit = !workload.isEven() && random.nextDouble() < VISITOR_SHARE;
    operate(visit ? playerOf(otherMember()) : player, false, sink);
  }

  /** The members together rewrite each key about every 10 s, whatever the rate. */
  private void rewriteCatalogue(Sink sink) {
    if (nextRewriteNanos > 0) {
      sink.write(update(world.firstExtra() + random.nextInt(Workload.CATALOGUE_KEYS)), false);
    }
    double meanNanos = (double) REWRITE_NANOS * world.members() / Workload.CATALOGUE_KEYS;
    nextRewriteNanos = elapsedNanos + 1 + (long) (meanNanos * random.nextExponential());
  }

  /** A newcomer takes a seat, drawn as its operations will be, so that stays are short. */
  private void logIn(Sink sink) {
    int lot = random.nextInt(10);
    if (lot == 0) {
      sink.read(random.nextInt(FIRST_ABSENT_KEY, Integer.MAX_VALUE));
      return;
    }
    int key = world.banks() + world.rowOfNewcomers(logins++) * world.members() + member;
    seated[ranks.sample() - 1] = key;
    if (lot <= 2) {
      sink.write(update(key), carriesId());
    } else {
      sink.read(key);
    }
  }

  private void operate(int key, boolean shared, Sink sink) {
    if (random.nextDouble() < workload.reads) {
      boolean browses =
          workload == Workload.CATALOGUE && random.nextDouble() < CATALOGUE_READ_SHARE;
      sink.read(browses ? world.firstExtra() + catalogue.sample() - 1 : key);
    } else {
      Write write = random.nextDouble() < workload.transfers ? transfer(key, shared) : update(key);
      sink.write(write, carriesId());
    }
  }

  private boolean carriesId() {
    return random.nextDouble(100) < world.idPercent();
  }

  private Write update(int key) {
    Write.Kind kind = random.nextInt(LAMBDA_ONE_IN) == 0 ? Write.Kind.LAMBDA : Write.Kind.COMMAND;
    // Balances drift upwards, so refusals come from the few costly purchases and stay rare.
    long amount = random.nextInt(COSTLY_ONE_IN) == 0 ? -COSTLY_GOLD : random.nextInt(-40, 100);
    return new Write(kind, key, Recorder.NO_KEY, amount);
  }

  private Write transfer(int key, boolean bank) {
    if (workload.isMarket()) {
      return market.transfer(elapsedNanos);
    }
    if (workload == Workload.TWOBANKS) {
      int from = random.nextInt(2);
      return new Write(Write.Kind.TRANSFER, from, 1 - from, 1);
    }
    if (workload == Workload.HOTBANK) {
      return new Write(Write.Kind.TRANSFER, key, World.HOTTEST_KEY, 1);
    }
    long amount = random.nextInt(COSTLY_ONE_IN) == 0 ? COSTLY_GOLD : random.nextInt(1, 50);
    int other = playerOf(bank ? member : otherMember());
    if (other == key) {
      return update(key);
    }
    return bank || random.nextBoolean()
        ? new Write(Write.Kind.TRANSFER, other, key, amount)
        : new Write(Write.Kind.TRANSFER, key, other, amount);
  }

  private int playerOf(int home) {
    int rank = ranks.sample() - 1;
    return home == member && seated.length > 0 ? seated[rank] : seats.player(home, rank);
  }

  private int otherMember() {
    int members = world.members();
    return members == 1 ? member : (member + random.nextInt(1, members)) % members;
  }
}
