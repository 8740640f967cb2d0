package dev.leasehold.internal.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.HistorySetting;
import org.junit.jupiter.api.Test;

class SettingsTest {
  @Test
  void theLongestTimeWinsAgainstAnyNumberOfRaisesThatDidNotSeeIt() {
    HistorySetting seen = new HistorySetting("bank", 2, 1, 1000, 5);
    HistorySetting longest = Settings.next(seen, 9000, 10);

    HistorySetting twiceRaised = Settings.next(Settings.next(seen, 2000, 10), 3000, 10);

    assertThat(twiceRaised.newer(longest)).isEqualTo(longest);
  }
}
