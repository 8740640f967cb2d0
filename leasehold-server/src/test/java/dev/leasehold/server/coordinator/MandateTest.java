package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.lease.LeaseMessages.Standing;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.ListRunning;
import dev.leasehold.server.coordinator.RosterMessages.Running;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.reshape.Move;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How a lease group gets its generation from the store, and what it does without one. */
class MandateTest {
  private final List<Shard> shards = List.of(new Shard(0), new Shard(1), new Shard(2));
  private final List<String> superseded = new ArrayList<>();
  private final RangeMap listed = RangeMap.founding(addresses().subList(0, 2));
  private Script script;
  private long nonces;

  private final class Shard {
    final Address address;
    Fence fence = Fence.NONE;
    RangeMap map;
    Move sealed;
    boolean blank = true;
    boolean down;

    Shard(int number) {
      address = new Address("shard" + number, 1);
    }

    void take(Message message) {
      if (message instanceof Probe probe) {
        script.deliver(address, probe.answer(true, address));
      } else if (message instanceof Request request) {
        if (request.body() instanceof Fence higher && higher.generation() > fence.generation()) {
          fence = higher;
        }
        Message answer =
            new FenceIs(fence, fence.generation(), blank, map == null ? listed : map, sealed);
        script.deliver(address, new Reply(request.call(), answer));
      }
    }
  }

  @Test
  void aNewClusterAdmitsAsSoonAsEveryShardIsFenced() {
    shards.get(1).down = true;
    start(listed, 1);
    assertThat(join()).isNull();
    assertThat(shards.get(0).fence).isEqualTo(Fence.NONE);

    shards.get(1).down = false;
    script.run(1000, true);
    assertThat(join().identity().member()).isOne();
    assertThat(shards.get(1).fence).isEqualTo(shards.get(0).fence);
  }

  @Test
  void aRebuildFromAnOldFileGoesAboveTheStoreAndWaitsOutEarlierLeases() {
    shards.get(1).fence = new Fence(6, 1);
    start(listed, 2);
    script.run(3000, true);
    assertThat(shards.get(0).fence.generation()).isEqualTo(7);
    assertThat(join()).isNull();

    script.run(1000, true);
    assertThat(join().identity().member()).isEqualTo(new Generation(7).firstMember());
  }

  @Test
  void aUsedStoreThatWasNeverFencedHasHadACoordinatorToo() {
    shards.get(0).blank = false;
    start(listed, 1);
    script.run(3000, true);
    assertThat(join()).isNull();
    assertThat(shards.get(0).fence.generation()).isEqualTo(2);
  }

  @Test
  void theTargetOfAMoveUnderWayMustBeFencedThoughTheFileLacksIt() {
    Shard source = shards.get(0);
    source.map = listed.with(1, addresses());
    source.sealed = new Move(0, 2, RangeMap.founding(addresses()).with(2, addresses()));
    shards.get(2).down = true;
    start(listed, 2);
    script.run(10_000, true);
    assertThat(join()).isNull();

    shards.get(2).down = false;
    script.run(10_000, true);
    assertThat(join()).isNotNull();
    assertThat(shards.get(2).fence).isEqualTo(source.fence);
  }

  @Test
  void aShardThatHasLostItsFenceGetsItAgain() {
    start(listed, 1);
    shards.get(1).fence = Fence.NONE;
    script.run(1000, true);
    assertThat(shards.get(1).fence).isEqualTo(shards.get(0).fence);
  }

  @Test
  void leasesGoOnWhileTheStoreIsDown() {
    start(listed, 1);
    Renew renew = join();
    shards.forEach(shard -> shard.down = true);
    for (int i = 0; i < 40; i++) {
      assertThat(isRenewed(renew)).isTrue();
    }
  }

  @Test
  void afterAGapInWhichItCouldHaveBeenRebuiltOnlyTheStoreLetsItRenew() {
    start(listed, 1);
    Renew renew = join();
    shards.forEach(shard -> shard.down = true);
    script.stall(3000);
    assertThat(isRenewed(renew)).isFalse();

    shards.get(1).down = false;
    script.run(1000, true);
    assertThat(isRenewed(renew)).isTrue();
  }

  @Test
  void foldersFromBeforeARebuildRenewNothing(@TempDir Path folder) throws IOException {
    start(listed, 1);
    Renew renew = join();
    script.role.snapshot().writeTo(folder);
    shards.forEach(shard -> shard.fence = new Fence(2, 5));

    create(listed, 2);
    script.role.stoppedLeading();
    script.role.restore(folder);
    script.role.startedLeading();
    assertThat(isRenewed(renew)).isFalse();
    assertThat(join()).isNull();
    assertThat(superseded).singleElement().asString().contains("generation 1");
  }

  @Test
  void theLoserOfARaceForAGenerationGivesUp() {
    start(listed, 2);
    shards.get(1).fence = new Fence(2, shards.get(0).fence.coordinator() + 1);
    script.run(10_000, true);

    assertThat(join()).isNull();
    assertThat(superseded).hasSize(1);
    assertThat(shards.get(1).fence.generation()).isEqualTo(2);
  }

  @Test
  void anUpgradedGroupServesOnceAShardHasAnsweredAndFencesWithItsOwnGeneration() {
    long member = new Generation(3).firstMember() + 32_000_000_000L;
    Renew renew = new Renew(new Identity("one", member, 9));
    shards.forEach(shard -> shard.down = true);
    create(listed, 1);

    LeaseEntry admitted =
        new LeaseEntry(0, List.of(new LeaseEntry.Admit(member, 9, Script.CLIENT)));
    script.role.apply(1, admitted.toBytes(), null);
    script.role.endTurn();

    assertThat(isRenewed(renew)).as("its folder may be from before a rebuild").isFalse();
    shards.forEach(shard -> shard.down = false);
    script.run(1000, true);
    assertThat(isRenewed(renew)).isTrue();
    shards.forEach(shard -> shard.down = true);

    assertThat(isRenewed(renew)).isTrue();
    shards.forEach(shard -> shard.down = false);
    for (int i = 0; i < 10; i++) {
      assertThat(isRenewed(renew)).isTrue();
    }
    assertThat(shards.get(0).fence.generation()).isEqualTo(3);
    assertThat(join().identity().member()).isEqualTo(member + 1);
  }

  @Test
  void foldersFromBeforeARebuildThatLeftNoFenceNeitherServeNorFence() {
    Renew renew = upgradeWithMember();
    ((LeaseRole) script.role).mandate().knowingLatestHistory(() -> script.history() + 1);

    script.run(5000, true);

    assertThat(isRenewed(renew)).isFalse();
    assertThat(join()).isNull();
    assertThat(shards.get(0).fence).isEqualTo(Fence.NONE);
  }

  @Test
  void aNewLeaderListensForALeaseBeforeItSaysThatNoMemberRuns() {
    shards.get(0).down = true;
    start(listed, 2);
    assertThat(script.call(new ListRunning())).containsExactly(new Running(List.of(), false));

    script.run(3000, true);
    assertThat(join()).as("a process that has never joined").isNull();
    assertThat(script.call(new ListRunning())).containsExactly(new Running(List.of(), true));

    script.call(new Join("one", 7, Script.CLIENT));
    assertThat(script.call(new ListRunning()))
        .containsExactly(new Running(List.of(Script.CLIENT), true));
  }

  private Renew upgradeWithMember() {
    create(listed, 1);
    LeaseEntry admitted = new LeaseEntry(0, List.of(new LeaseEntry.Admit(1, 9, Script.CLIENT)));
    script.role.apply(1, admitted.toBytes(), null);
    return new Renew(new Identity("one", 1, 9));
  }

  @Test
  void theEntryAndTheSnapshotKeepTheirFormat(@TempDir Path folder) throws IOException {
    create(listed, 1);
    script.role.apply(1, HexFormat.of().parseHex("47010300000002000000000000004d"), null);
    script.role.snapshot().writeTo(folder);
    assertThat(HexFormat.of().formatHex(Files.readAllBytes(folder.resolve("mandate"))))
        .isEqualTo(
            "0000001f10e4731c011d4c65617365686f6c6420636f6f7264696e61746f72206d616e646174650000000fac6984ed47010300000002000000000000004d");

    create(listed, 1);
    script.role.restore(folder);
    assertThat(((LeaseRole) script.role).mandate().state())
        .isEqualTo(new Mandate.State(Mandate.Stage.GRANTED, new Fence(2, 77)));
  }

  private List<List<Address>> addresses() {
    return shards.stream().map(shard -> List.of(shard.address)).toList();
  }

  private void start(RangeMap map, int generation) {
    create(map, generation);
    script.run(100, true);
  }

  private void create(RangeMap map, int generation) {
    script =
        new Script(
            s ->
                new LeaseRole(s, s, Script.LAYOUT.with(Tier.SHARDS, map), generation, Audit.NONE)
                    .whenSuperseded(superseded::add));
    script.network =
        (to, message) ->
            shards.stream()
                .filter(shard -> shard.address.equals(to) && !shard.down)
                .forEach(shard -> shard.take(message));
  }

  /** Returns the renewal of a new member, or null if none is admitted. */
  private Renew join() {
    List<Message> answers = script.call(new Join("", ++nonces, Script.CLIENT));
    script.quorum();
    return answers.get(0) instanceof Joined joined
        ? new Renew(new Identity("one", joined.member(), nonces))
        : null;
  }

  private boolean isRenewed(Renew renew) {
    List<Message> answers = script.call(renew);
    script.run(500, true);
    return answers.contains(new Standing(true));
  }
}
