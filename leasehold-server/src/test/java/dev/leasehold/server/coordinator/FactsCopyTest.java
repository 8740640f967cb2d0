package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.TimeIs;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.rpc.Request;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.FenceMessages.AcceptSettings;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.FenceIs;
import dev.leasehold.server.fence.FenceMessages.Regain;
import dev.leasehold.server.fence.FenceMessages.Regained;
import dev.leasehold.server.fence.FenceMessages.Resume;
import dev.leasehold.server.fence.FenceMessages.SettingsLeft;
import dev.leasehold.server.fence.FenceMessages.ShardIs;
import dev.leasehold.server.fence.FenceMessages.SomeSettings;
import dev.leasehold.server.fence.FenceMessages.WaitsForCopy;
import dev.leasehold.server.fence.StoreFacts;
import dev.leasehold.store.HistorySetting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a lease group learns from two shards, and gives back to one. */
class FactsCopyTest {
  private static final StoreFacts NONE = new StoreFacts(false, 0, List.of());
  private static final HistorySetting GOLD = new HistorySetting("gold", 2, 1, 1000, 5);

  private final Shard lost = new Shard(0);
  private final Shard other = new Shard(1);
  private Script script = newScript();

  private final class Shard {
    final Address address;
    Fence fence = Fence.NONE;
    StoreFacts facts = NONE;
    long waitingIn;
    Resume resumed;
    boolean down;
    boolean waitsForCopy = true;
    boolean hasMoreSettings;
    final List<HistorySetting> regained = new ArrayList<>();

    Shard(int number) {
      address = new Address("shard" + number, 1);
    }

    void take(Message message) {
      if (message instanceof Probe probe) {
        script.deliver(address, probe.answer(true, address));
      } else if (message instanceof Request request) {
        if (request.body() instanceof Fence higher) {
          fence = higher;
        } else if (request.body() instanceof Resume order) {
          resumed = order;
          waitingIn = 0;
        }
        FenceIs standing = new FenceIs(fence, fence.generation(), true, map(), null);
        ShardIs answer = new ShardIs(standing, waitingIn, facts);
        Message reply =
            hasMoreSettings
                ? new SomeSettings(answer)
                : waitsForCopy ? new WaitsForCopy(answer) : answer;
        if (request.body() instanceof Regain order) {
          regained.addAll(order.some().settings());
          reply = new Regained(standing);
        }
        script.deliver(address, new Reply(request.call(), reply));
      }
    }

    void loseDisks() {
      fence = Fence.NONE;
      facts = NONE;
      waitingIn = 7;
    }
  }

  private RangeMap map() {
    return RangeMap.founding(List.of(List.of(lost.address), List.of(other.address)));
  }

  private Script newScript() {
    Script made =
        new Script(s -> new LeaseRole(s, s, Script.LAYOUT.with(Tier.SHARDS, map()), 1, Audit.NONE));
    made.network =
        (to, message) ->
            Stream.of(lost, other)
                .filter(shard -> shard.address.equals(to) && !shard.down)
                .forEach(shard -> shard.take(message));
    return made;
  }

  @Test
  void theLeadersClockAloneDoesNotDateALoss() {
    script.group = List.of(script.self(), new Address("second", 1), new Address("third", 1));
    long othersMillis = script.clock().wallMillis() + Duration.ofDays(30).toMillis();
    script.group.subList(1, 3).forEach(each -> script.role.receive(each, new TimeIs(othersMillis)));
    lost.loseDisks();
    script.run(2000, true);

    assertThat(lost.resumed.timeMillis()).isBetween(othersMillis - 1, othersMillis + 3000);
  }

  @Test
  void theCopyOutlastsASnapshotAndEveryShardsDisks(@TempDir Path folder) throws IOException {
    List<HistorySetting> many =
        IntStream.range(0, 1000).mapToObj(i -> new HistorySetting("t" + i, 1, 1, 1000, 0)).toList();
    long aheadOfTheClock = 1L << 52;
    lost.facts = new StoreFacts(false, aheadOfTheClock, many);
    script.run(1000, true);
    script.role.snapshot().writeTo(folder);
    lost.loseDisks();
    other.loseDisks();
    script = newScript();
    script.role.stoppedLeading();
    script.role.restore(folder);
    script.role.startedLeading();
    script.run(2000, true);

    assertThat(lost.resumed.settings()).containsExactlyInAnyOrderElementsOf(many);
    assertThat(lost.resumed.versionFloor()).isGreaterThan(aheadOfTheClock + 1_000_000_000);
  }

  @Test
  void aShardWaitsUntilTheOnlyOneThatMayKnowASettingHasBeenHeard() {
    script.run(1000, true);
    script.role.stoppedLeading();
    other.facts = new StoreFacts(false, 0, List.of(GOLD));
    other.down = true;
    lost.loseDisks();
    script.role.startedLeading();
    script.run(3000, true);
    assertThat(lost.resumed).isNull();

    other.down = false;
    script.run(3000, true);
    assertThat(lost.resumed.settings()).containsExactly(GOLD);
  }

  @Test
  void aCopyFromShardsThatDidNotWaitForItIsGivenBackOnlyOnAnOperatorsWord() {
    lost.waitsForCopy = false;
    other.waitsForCopy = false;
    lost.facts = new StoreFacts(false, 0, List.of(GOLD));
    script.run(1000, true);
    script.call(new Join("", 1, Script.CLIENT));
    script.run(1000, true);
    // Its last word was that it is whole, but a setting may have come since.
    other.down = true;
    lost.loseDisks();
    script.run(2000, true);

    List<Message> left = script.call(new AcceptSettings(0, 6));
    script.run(2000, true);
    assertThat(left).containsExactly(new SettingsLeft(List.of(0), List.of(GOLD)));
    assertThat(lost.resumed).isNull();

    script.call(new AcceptSettings(0, 7));
    script.run(1000, true);
    assertThat(lost.resumed.settings()).containsExactly(GOLD);
  }

  @Test
  void aShardThatHasToldOnlySomeOfItsSettingsHasNotBeenHeard() {
    other.facts = new StoreFacts(false, 0, List.of(GOLD));
    other.hasMoreSettings = true;
    lost.loseDisks();
    script.run(3000, true);
    assertThat(lost.resumed).isNull();

    other.hasMoreSettings = false;
    script.run(1000, true);
    assertThat(lost.resumed.settings()).containsExactly(GOLD);
  }

  @Test
  void tooManySettingsForOneMessageAreGivenBackInSeveral() {
    List<HistorySetting> many =
        IntStream.range(0, Resume.MOST_SETTINGS + 5)
            .mapToObj(i -> new HistorySetting("t" + i, 1, 1, 1000, 0))
            .toList();
    other.facts = new StoreFacts(false, 0, many);
    lost.loseDisks();
    for (int i = 0; i < 200 && lost.resumed == null; i++) {
      script.run(10, true);
    }

    assertThat(lost.resumed.settings().size()).isEqualTo(5);
    lost.regained.addAll(lost.resumed.settings());
    assertThat(Set.copyOf(lost.regained).equals(Set.copyOf(many))).isTrue();
  }

  @Test
  void aLoggedEntryOfVersionOneOpens() {
    script.role.apply(
        1, HexFormat.of().parseHex("460100000000000000090104676f6c640201e80705"), null);
    lost.loseDisks();
    script.run(2000, true);
    assertThat(lost.resumed.settings()).containsExactly(GOLD);
  }
}
