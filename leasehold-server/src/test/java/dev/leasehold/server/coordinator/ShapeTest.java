package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.LeaseMessages.Identity;
import dev.leasehold.internal.lease.LeaseMessages.Join;
import dev.leasehold.internal.lease.LeaseMessages.Joined;
import dev.leasehold.internal.lease.LeaseMessages.Renew;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.Plan;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When the lease group takes on a change of shape, and what it keeps of it. */
class ShapeTest {
  private static final Reshape ADD_A_PARTITION =
      new Reshape(Tier.PARTITIONS, new TreeMap<>(Map.of(1, Script.LAYOUT.listedPartition(1))));

  /** The plan that {@link #ADD_A_PARTITION} makes, in version 1 of the format. */
  private static final String STORED_ENTRY =
      "500101000101077265706c6963610001010000010000000101136469726563746f72792d31407265706c696361000100";

  private final Script script =
      new Script(s -> new LeaseRole(s, s, Script.LAYOUT, Generation.ONLY, Audit.NONE));

  @Test
  void aMemberOfAnOlderReleaseIsNamedAndStopsTheChangeUntilItHasGone() {
    script.callersLevel = Level.V0_3;
    List<Message> joined = call(new Join("", 7, new Address("old", 7000)));
    call(new Renew(new Identity("one", ((Joined) joined.get(0)).member(), 7)));
    assertThat(progress(ADD_A_PARTITION).problem()).contains("old:7000", "0.3.0");

    script.run(4000, true);
    assertThat(progress(ADD_A_PARTITION).plan().changes()).containsOnlyKeys(1);
  }

  @Test
  void aMemberThatHasNotRenewedYetMayBeOfAnOlderRelease() {
    call(new Join("", 7, new Address("new", 7000)));
    assertThat(call(ADD_A_PARTITION)).singleElement().isInstanceOf(Busy.class);
  }

  @Test
  void noMemberOfAnOlderReleaseJoinsAfterwards() {
    progress(ADD_A_PARTITION);
    script.callersLevel = Level.V0_3;
    assertThat(call(new Join("", 7, new Address("old", 7000))))
        .singleElement()
        .isInstanceOf(Busy.class);
  }

  @Test
  void theStoredPlanIsReadFromTheLogAndFromASnapshot(@TempDir Path folder) throws IOException {
    Plan plan = progress(ADD_A_PARTITION).plan();
    assertThat(HexFormat.of().formatHex(Shape.entry(Tier.PARTITIONS, plan)))
        .isEqualTo(STORED_ENTRY);

    Shape replayed = new Shape(Script.LAYOUT, layout -> {});
    replayed.apply(HexFormat.of().parseHex(STORED_ENTRY));
    replayed.addTo(directory -> {}).writeTo(folder);
    Shape restored = new Shape(Script.LAYOUT, layout -> {});
    restored.restore(folder);
    assertThat(restored.plan(Tier.PARTITIONS)).isEqualTo(plan);
  }

  private Progress progress(Reshape request) {
    return (Progress) call(request).get(0);
  }

  private List<Message> call(Message body) {
    List<Message> answers = script.call(body);
    script.quorum();
    return answers;
  }
}
