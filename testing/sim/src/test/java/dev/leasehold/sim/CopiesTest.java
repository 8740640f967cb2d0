package dev.leasehold.sim;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.copy.CopyMessage;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request.Kind;
import dev.leasehold.sim.game.Rules.Temper;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Keys that every member reads. Key {@code n} starts at member {@code n % MEMBERS}. */
class CopiesTest {
  private static final int MEMBERS = 10;
  private static final int KEYS = 20;

  private final World world = new World(1, null);
  private final Cluster cluster = new Cluster(world, Mix.plain(MEMBERS, KEYS, MovePolicy.ADAPTIVE));

  @BeforeEach
  void spreadKeys() {
    for (int key = 0; key < KEYS; key++) {
      await(cluster.services.get(key % MEMBERS), Kind.PUT, key);
    }
  }

  @AfterEach
  void close() {
    cluster.close();
  }

  private Answer await(Service through, Kind kind, Integer... keys) {
    return cluster.await(through, cluster.request(kind, Temper.WILLING, keys), null);
  }

  /** Makes 2,000 calls a second, and returns the share of the reads that were local. */
  private double play(int seconds, int keys, int callsPerWrite) {
    long before = localReads();
    int reads = 0;
    for (int i = 1; i <= 2000 * seconds; i++) {
      Service caller = world.pick(cluster.services);
      int key = world.random().nextInt(keys);
      if (world.random().nextInt(callsPerWrite) == 0) {
        caller.call(cluster.request(Kind.PUT, Temper.WILLING, key), null, answer -> {});
      } else {
        caller.readUnrecorded(key);
        reads++;
      }
      world.runFor(MILLISECOND / 2);
    }
    return (localReads() - before) / (double) reads;
  }

  private long localReads() {
    return cluster.services.stream().mapToLong(each -> each.leasehold().stats().localReads()).sum();
  }

  private Service readerOf(int key) {
    return cluster.services.stream().filter(each -> each != cluster.ownerOf(key)).findFirst().get();
  }

  @Test
  void aCatalogueIsReadLocallyAndGathersAtFewOwners() {
    play(6, KEYS, 1000);

    assertThat(play(5, KEYS, 1000)).isGreaterThan(0.99);
    assertThat(IntStream.range(0, KEYS).mapToObj(cluster::ownerOf).distinct()).hasSizeLessThan(5);
  }

  @Test
  void aBankThatIsWrittenByOneCallInSevenGetsNoCopies() {
    play(10, 1, 7);

    assertThat(cluster.counts).doesNotContainKey("transition SHARE");
  }

  @Test
  void aBankWhoseWritesShareSlowCommitsGetsNoCopies() {
    cluster.network.delay(p -> p.body() instanceof CommitWrites, 40 * MILLISECOND, 60 * SECOND);
    List<Message> invitations = new ArrayList<>();
    cluster.network.watch(
        p -> {
          if (p.body() instanceof CopyMessage.Invite) {
            invitations.add(p.body());
          }
        },
        60 * SECOND);

    for (int i = 0; i < 20_000; i++) {
      Service caller = cluster.services.get(i % MEMBERS);
      if (i % 7 == 0) {
        caller.call(cluster.request(Kind.PUT, Temper.WILLING, 0), null, answer -> {});
      } else {
        caller.readUnrecorded(0);
      }
      world.runFor(MILLISECOND / 10);
    }

    assertThat(invitations).isEmpty();
  }

  @Test
  void aKeyThatComesToBeWrittenOftenLosesItsCopies() {
    play(1, 1, Integer.MAX_VALUE);
    play(2, 1, 7);
    long shared = cluster.counts.get("transition SHARE");

    play(2, 1, 7);

    assertThat(cluster.counts.get("transition SHARE")).isEqualTo(shared);
  }

  @Test
  void aDeadReaderCostsAWriterLessThanAQuarterOfASecond() {
    play(1, 1, Integer.MAX_VALUE);
    readerOf(0).crash();
    long startNanos = world.now();

    assertThat(await(cluster.ownerOf(0), Kind.PUT, 0).settled()).isTrue();

    assertThat(world.now() - startNanos).isBetween(50 * MILLISECOND, 250 * MILLISECOND);
  }

  @Test
  void aCopyEndsNoLaterThanItsOwnersLease() {
    play(1, 1, Integer.MAX_VALUE);
    Service reader = readerOf(0);
    Service writer = cluster.services.get(MEMBERS - 1);
    String old = await(reader, Kind.GET, 0).text();
    List<Machine> others = new ArrayList<>(cluster.servers.coordinatorMachines);
    others.add(writer.machine());
    cluster.network.separate(List.of(cluster.ownerOf(0).machine()), others, 20 * SECOND);
    keepReading(reader);
    world.runFor(SECOND);

    assertThat(await(writer, Kind.COMMAND, 0).settled()).isTrue();

    assertThat(await(reader, Kind.GET, 0).text()).isNotEqualTo(old);
  }

  @Test
  void aLateAnswerToAnEarlierRevocationCountsForNothing() {
    play(1, 1, Integer.MAX_VALUE);
    Service reader = readerOf(0);
    long startNanos = world.now();
    cluster.network.delay(
        p -> p.from().equals(reader.machine()) && p.body() instanceof CopyMessage.Revoked,
        600 * MILLISECOND,
        50 * MILLISECOND);
    await(cluster.ownerOf(0), Kind.COMMAND, 0);
    world.runFor(startNanos + 590 * MILLISECOND - world.now());
    String old = await(reader, Kind.GET, 0).text();
    cluster.network.delay(
        p -> p.to().equals(reader.machine()) && p.body() instanceof CopyMessage.Revoke,
        SECOND,
        SECOND);

    await(cluster.ownerOf(0), Kind.COMMAND, 0);

    assertThat(await(reader, Kind.GET, 0).text()).isNotEqualTo(old);
  }

  /** The owner cannot tell whether its refusal to renew has reached the reader. */
  @Test
  void aReaderWhoseRenewalWasRefusedIsStillWaitedFor() {
    play(1, 1, Integer.MAX_VALUE);
    Service owner = cluster.ownerOf(0);
    Service reader = readerOf(0);
    String old = await(reader, Kind.GET, 0).text();
    keepReading(reader);
    cluster.network.cut(List.of(owner.machine()), List.of(reader.machine()), SECOND);

    assertThat(await(owner, Kind.COMMAND, 0).settled()).isTrue();

    assertThat(await(reader, Kind.GET, 0).text()).isNotEqualTo(old);
  }

  /** It grants copies for as long as it hands keys over, and the reader is cut off as that ends. */
  @Test
  void aClosingOwnerWaitsForItsLastCopy() {
    play(1, 1, Integer.MAX_VALUE);
    Service owner = cluster.ownerOf(0);
    Service reader = readerOf(0);
    String old = await(reader, Kind.GET, 0).text();
    keepReading(reader);
    owner.close(() -> {});
    world.runFor(Tuning.HANDING_OVER_NANOS - 5 * MILLISECOND);
    cluster.network.separate(List.of(reader.machine()), List.of(owner.machine()), 10 * SECOND);
    world.runFor(10 * MILLISECOND);

    while (!await(cluster.services.get(MEMBERS - 1), Kind.COMMAND, 0).settled()) {
      world.runFor(MILLISECOND);
    }

    assertThat(await(reader, Kind.GET, 0).text()).isNotEqualTo(old);
  }

  private void keepReading(Service reader) {
    for (int i = 0; i < 400; i++) {
      world.after(i * (10 * MILLISECOND), () -> reader.readUnrecorded(0));
    }
  }

  private enum Change {
    WRITE,
    TRANSFER,
    MOVE,
    RELEASE,
    CLOSE,
    CRASH
  }

  /** The reader hears nothing more from the owner, so only its own count can end its copy. */
  @ParameterizedTest
  @EnumSource
  void aReaderThatIsCutOffFromTheOwnerShowsNoOldValue(Change change) {
    play(1, 1, Integer.MAX_VALUE);
    Service owner = cluster.ownerOf(0);
    Service reader = readerOf(0);
    Service writer = cluster.services.get(MEMBERS - 1);
    String old = await(reader, Kind.GET, 0).text();
    cluster.network.separate(List.of(reader.machine()), List.of(owner.machine()), 10 * SECOND);

    switch (change) {
      case WRITE, TRANSFER -> {}
      case MOVE -> await(writer, Kind.PREFER, 0);
      case RELEASE -> await(owner, Kind.RELEASE, 0);
      case CLOSE -> owner.close(() -> {});
      case CRASH -> owner.crash();
    }
    while (!(change == Change.TRANSFER
            ? await(writer, Kind.TRANSFER, 0, MEMBERS - 1)
            : await(writer, Kind.COMMAND, 0))
        .settled()) {
      world.runFor(MILLISECOND);
    }

    assertThat(await(reader, Kind.GET, 0).text()).isNotEqualTo(old);
  }
}
