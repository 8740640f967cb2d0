package dev.leasehold.protobuf;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Duration;
import com.google.protobuf.Int64Value;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Table;
import dev.leasehold.testkit.EmbeddedCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A field changes its meaning, from milliseconds to seconds, under a declared version. */
@Timeout(180)
class VersionedMessagesTest {
  private static final Codec<Int64Value> MILLIS = ProtobufCodec.of(Int64Value.getDefaultInstance());
  private static final Codec<Duration> TIME = ProtobufCodec.of(Duration.getDefaultInstance());
  private static final Codec<Duration> VERSIONED =
      Codecs.versioned(
          TIME,
          Migration.of(
              1,
              MILLIS,
              TIME,
              millis ->
                  time(millis.getValue() / 1000, (int) (millis.getValue() % 1000) * 1_000_000),
              time -> Int64Value.of(time.getSeconds() * 1000 + time.getNanos() / 1_000_000)));

  private static Duration time(long seconds, int nanos) {
    return Duration.newBuilder().setSeconds(seconds).setNanos(nanos).build();
  }

  @Test
  void bothBuildsShareTheTableUntilTheSwitchAndAgainAfterTheRollback() {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      Leasehold old = cluster.member();
      old.table("lap", MILLIS).put("ada", Int64Value.of(1500));
      Table<Duration> laps = cluster.member().table("lap", VERSIONED);
      laps.put("bo", laps.get("ada"));
      assertThat(old.table("lap", MILLIS).get("bo").getValue()).isEqualTo(1500);
      assertThatThrownBy(() -> laps.put("cy", time(1, 1))).hasMessageContaining("would lose");
      old.close();

      cluster.migrate("lap", 1);
      try (Leasehold later = cluster.member()) {
        assertThatThrownBy(() -> later.table("lap", Codecs.versioned(MILLIS, 1)))
            .hasMessageContaining("migration to version 2");
        assertThat(later.table("lap", Codecs.versioned(TIME, 1)).get("ada"))
            .isEqualTo(time(1, 500_000_000));
      }

      cluster.migrate("lap", 0);
      assertThat(cluster.member().table("lap", MILLIS).get("ada").getValue()).isEqualTo(1500);
    }
  }
}
