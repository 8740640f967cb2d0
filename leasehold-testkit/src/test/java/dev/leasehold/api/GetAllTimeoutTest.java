package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Table;
import dev.leasehold.testkit.Fault;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rounds of a {@code getAll} share a timeout, which only large values renew. */
@Timeout(120)
class GetAllTimeoutTest extends ClusterTest {
  private static final Codec<byte[]> SLOW =
      new Codec<>() {
        @Override
        public byte[] encode(byte[] value) {
          return value;
        }

        @Override
        public byte[] decode(byte[] bytes) {
          LockSupport.parkNanos(Duration.ofMillis(30).toNanos());
          return bytes;
        }

        @Override
        public String kind() {
          return "own";
        }
      };

  private static List<String> put(Game owner, String prefix, int count, int bytes) {
    Table<byte[]> table = owner.leasehold().table("saves", Codecs.raw());
    List<String> keys = IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
    for (String key : keys) {
      table.put(key, new byte[bytes]);
      table.prefer(key);
    }
    return keys;
  }

  private static Map<String, byte[]> getAll(Table<byte[]> table, List<String> keys, boolean async) {
    return async ? table.async().getAll(keys).join() : table.getAll(keys);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void manyQuickRoundsDoNotOutlastIt(boolean async) {
    List<String> keys = put(a, "small", 200, 1);
    Table<byte[]> table =
        cluster
            .member(builder -> builder.maxInFlight(2).timeout(Duration.ofSeconds(1)))
            .table("saves", SLOW);

    Throwable failure = catchThrowable(() -> getAll(table, keys, async));

    assertThat(async && failure != null ? failure.getCause() : failure)
        .isInstanceOf(NotAppliedException.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReadThatTimedOutBesideLargeValuesIsMadeAgain(boolean async) {
    List<String> keys = new ArrayList<>(put(a, "large", 5, 1 << 20));
    Table<byte[]> owners = b.leasehold().table("saves", Codecs.bytes());
    owners.expiringAfter(Duration.ofHours(1)).put("due", new byte[1]);
    owners.prefer("due");
    keys.add("due");
    List<String> small = put(a, "small", 1, 1);
    Leasehold reader = cluster.member(builder -> builder.maxMemoryBytes(64 << 20));
    Table<byte[]> table = reader.table("saves", Codecs.bytes());
    table.getAll(small);
    // A read of a key that is due waits for its owner.
    Fault cut = cluster.cutOff(b.leasehold());
    cluster.advanceTime(Duration.ofHours(2));
    reader.onCall(
        (name, call, procedure, nanos, failure) -> {
          if (failure != null) {
            cut.close();
          }
        });

    assertThat(getAll(table.withTimeout(Duration.ofSeconds(2)), keys, async).keySet())
        .containsExactlyElementsOf(keys.subList(0, 5));
  }
}
