package dev.leasehold.sim.recovery;

import static dev.leasehold.sim.world.World.MILLISECOND;
import static dev.leasehold.sim.world.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codecs;
import dev.leasehold.MovePolicy;
import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.member.MemberSettings;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.runtime.Assembly;
import dev.leasehold.internal.runtime.HeapReserve;
import dev.leasehold.sim.world.Machine;
import dev.leasehold.sim.world.Node;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** An open bug of the known issues. It says what should hold, and is expected to fail. */
class KnownStaleMemberTest {
  @Test
  void aMemberThatOutlivesTrustDiskAndHasYetToHearOfIt() {
    assertThatThrownBy(readAfterTheRepair(true)::join).hasMessageContaining("trust-disk");

    assertThat(readAfterTheRepair(false))
        .as("This now holds, so take it off the known issues: it reads no lost write as absent")
        .isCompletedWithValue(null);
  }

  private static CompletableFuture<Long> readAfterTheRepair(boolean hearsAtOnce) {
    Site site = new Site(new World(1, null));
    site.giveTickets();
    site.start(site.coordinators());
    site.requireService();
    site.killClerks();
    Key key = new Key("t", "ada");
    List<Host> shard = site.shard(site.file.layout().shardMap().groupOf(key));
    Machine machine = new Machine(site.world, "stale", 1);
    AsyncTable<Long> stale = join(site, machine);
    Machine writer = new Machine(site.world, "writer", 1);
    await(site, join(site, writer).put(key.name(), 500L));
    writer.pause(3600 * SECOND);
    site.world.runFor(5 * SECOND);
    assertThat(await(site, stale.get(key.name()))).isEqualTo(500);

    machine.pause(90 * SECOND);
    shard.forEach(host -> host.mount(new Folder()));
    site.world.runFor(10 * SECOND);
    site.start(shard);
    new Repairs(site)
        .insist(commands -> commands.trustDisk(shard.get(0).address, List.of(), false));
    site.world.runFor(machine.pausedUntil() - site.world.now() - 2 * SECOND);
    await(site, join(site, new Machine(site.world, "fresh", 1)).prefer(key.name()));
    assertThat(machine.paused()).isTrue();

    if (!hearsAtOnce) {
      site.network.separate(List.of(machine), Site.machinesOf(shard), 10 * SECOND);
      site.network.delay(
          packet -> packet.from().equals(machine) && packet.body() instanceof Renew,
          5 * SECOND,
          10 * SECOND);
    }
    site.world.runFor(machine.pausedUntil() - site.world.now());
    CompletableFuture<Long> read = stale.get(key.name());
    site.world.runFor(3 * SECOND);
    assertThat(read).isDone();
    return read;
  }

  private static <T> T await(Site site, CompletableFuture<T> call) {
    assertThat(site.world.runUntil(call::isDone, 10 * SECOND)).isTrue();
    return call.join();
  }

  /** Starts a whole member, since a clerk asks no other member. */
  private static AsyncTable<Long> join(Site site, Machine machine) {
    Node engine = new Node(site.world, site.network, machine, new Address(machine.name(), 7000));
    Node keeper = new Node(site.world, site.network, machine, site.newCaller(machine));
    MemberSettings settings =
        new MemberSettings(
            2 * SECOND,
            1 << 26,
            1000,
            MovePolicy.ADAPTIVE,
            List.of(),
            Runnable::run,
            run -> site.world.after(MILLISECOND, run),
            Observer.NONE,
            MemberSettings.READS_BEFORE_COPIES,
            MemberSettings.WAITS_AT_DIRECTORY);
    Assembly member =
        new Assembly(
            engine,
            keeper,
            site.file.coordinators(),
            settings,
            () -> false,
            Runnable::run,
            Security.loopbackOnly(),
            HeapReserve.none(),
            () -> {});
    engine.start(member.engine());
    keeper.start(member.keeper());
    var layout = await(site, member.admitted());
    member.useStore(() -> member.bundledStore(layout));
    return member.leasehold().table("t", Codecs.int64()).async();
  }
}
