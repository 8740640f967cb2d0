package dev.leasehold.internal.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.invoke.MethodHandle;
import java.time.DayOfWeek;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class PlainFieldsTest {
  /** Its {@code equals} compares only an id, and must not be asked. */
  private record Item(long id, int count) {
    @Override
    public boolean equals(Object other) {
      return other instanceof Item item && id == item.id;
    }

    @Override
    public int hashCode() {
      return Long.hashCode(id);
    }
  }

  private record Player(
      boolean online, char grade, float x, double y, String name, DayOfWeek day, Item item) {}

  private record Bag(List<String> items) {}

  private record Blob(byte[] bytes) {}

  private record Chain(int value, Chain next) {}

  private record Holder(Counter counter) {}

  static final class Counter {
    int count;
  }

  private static Player player(int changed) {
    return new Player(
        changed == 1,
        changed == 2 ? 'b' : 'a',
        changed == 3 ? -0f : 0f,
        changed == 4 ? 1 : Double.NaN,
        changed == 5 ? null : "ADA".toLowerCase(Locale.ROOT),
        changed == 6 ? DayOfWeek.MONDAY : DayOfWeek.FRIDAY,
        changed == 7 ? null : new Item(1, changed == 8 ? 2 : 3));
  }

  @Test
  void itProvesWhatTheFullComparisonFinds() {
    MethodHandle proof = Objects.requireNonNull(PlainFields.proofFor(Player.class));
    for (int one = 0; one <= 8; one++) {
      for (int other = 0; other <= 8; other++) {
        assertThat(PlainFields.holds(proof, player(one), player(other))).isEqualTo(one == other);
      }
    }
  }

  @Test
  void aClassThatHoldsAnythingElseGetsNoProof() {
    for (Class<?> type : List.of(Bag.class, Blob.class, Chain.class, Holder.class, Counter.class)) {
      assertThat(PlainFields.proofFor(type)).isNull();
    }
  }

  @Test
  void aDifferenceIsStillNamedOnceTheProofIsInUse() {
    while (!PlainFields.proveSame(player(0), player(0))) {}

    assertThat(Comparison.difference(player(0), player(8), Comparison.ALL_FIELDS))
        .isEqualTo(".item.count reads back as another value");
  }
}
