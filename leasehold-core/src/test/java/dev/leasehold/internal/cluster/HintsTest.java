package dev.leasehold.internal.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import org.junit.jupiter.api.Test;

class HintsTest {
  private static Member member(long id) {
    return new Member(id, new Address("127.0.0.1", 1000 + (int) id));
  }

  private static Key key(int number) {
    return new Key("players", Integer.toString(number));
  }

  @Test
  void remembersNearlyAllHintsWhileHalfFull() {
    Hints hints = new Hints(1 << 20);
    int count = 130_000;
    for (int i = 0; i < count; i++) {
      hints.put(key(i), member(1 + i % 400));
    }
    int right = 0;
    for (int i = 0; i < count; i++) {
      right += member(1 + i % 400).equals(hints.use(key(i))) ? 1 : 0;
    }
    assertThat(right).isGreaterThan(count * 95 / 100);
  }

  @Test
  void forgetsAHint() {
    Hints hints = new Hints(4096);
    hints.put(key(1), member(1));
    hints.put(key(1), null);
    assertThat(hints.use(key(1))).isNull();
  }

  @Test
  void aHintInUseOutlivesASweep() {
    Hints hints = new Hints(4096);
    hints.put(key(0), member(7));
    for (int i = 1; i < 100_000; i++) {
      if (i % 50 == 1) {
        assertThat(hints.use(key(0))).isEqualTo(member(7));
      }
      hints.put(key(i), member(1));
    }
  }
}
