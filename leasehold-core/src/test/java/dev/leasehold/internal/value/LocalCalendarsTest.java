package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonFormat;
import dev.leasehold.Codecs;
import java.time.LocalDate;
import java.util.Date;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated("It changes the default locale")
class LocalCalendarsTest {
  record Pass(@JsonFormat(pattern = "yyyy-MM-dd HH:mm") Date until) {}

  record PlainPass(@JsonFormat(pattern = "yyyy-MM-dd HH:mm") Date until) {}

  record NamedPass(@JsonFormat(pattern = "yyyy-MM-dd HH:mm", locale = "en") Date until) {}

  record Season(@JsonFormat(pattern = "yyyy-MM-dd") LocalDate end, Date start) {}

  @Test
  void aPatternThatThisProcessWouldCountInAnotherCalendarNeedsALocale() {
    // Jackson keeps the first default locale that it sees, so it must see the true one.
    assertThat(Codecs.json(PlainPass.class)).isNotNull();
    Locale usual = Locale.getDefault();
    Locale.setDefault(Locale.forLanguageTag("th-TH"));
    try {
      assertThatThrownBy(() -> Codecs.json(Pass.class))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContaining("buddhist");
      assertThat(Codecs.json(NamedPass.class)).isNotNull();
      assertThat(Codecs.json(Season.class)).isNotNull();
    } finally {
      Locale.setDefault(usual);
    }
  }
}
