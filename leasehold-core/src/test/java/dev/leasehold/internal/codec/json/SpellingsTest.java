package dev.leasehold.internal.codec.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SpellingsTest {
  private static Node number(String text) throws IOException {
    return Node.parse(text.getBytes(UTF_8), Map.of());
  }

  /** One JDK cannot print both, so the texts are given. */
  @ParameterizedTest
  @CsvSource({
    "1.9999999999999998E23, 2.0E23",
    "9.999999999999999E22, 1.0E23",
    "6.0708402882054033E82, 6.070840288205404E82",
    "-2.7225473902999294E25, -2.7225473902999295E25"
  })
  void aDoubleIsTheSameAsJdk17AndLaterOnesPrintIt(String older, String newer) throws IOException {
    assertThat(Spellings.same(number(older), number(newer))).isTrue();
    assertThat(Spellings.same(number(newer), number(older))).isTrue();
  }
}
