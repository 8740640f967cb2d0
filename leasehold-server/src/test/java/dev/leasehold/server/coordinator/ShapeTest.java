package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.fence.Generation;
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
      new Script(s -> new LeaseRole(s, s, Script.LAYOUT, Generation.FIRST, Audit.NONE));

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
