package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.History;
import dev.leasehold.store.Key;
import org.junit.jupiter.api.Test;

/** An open bug of the known issues. It says what should hold, and is expected to fail. */
class EarlierEventIdsTest {
  /** An owner of 0.9 gave all of a transaction's events one time. */
  @Test
  void keysThatReadTheSameOnceJoined() {
    assertThat(idOf(new Key("guild", "bank/north")))
        .as("This now holds, so take it off the known issues: their events' ids differ")
        .isEqualTo(idOf(new Key("guild/bank", "north")));
  }

  private static String idOf(Key key) {
    return new FeedItems.Origin<String>(key, new History.Id(1, 0), 1000, null) {
      @Override
      public String value() {
        return "";
      }

      @Override
      public byte[] bytes() {
        return new byte[0];
      }
    }.id();
  }
}
