package dev.leasehold.internal.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TagsTest {
  private static final Message.Reader ANY = (tag, in) -> new Bare(tag);
  private static final Message.Reader READER = ANY.or(ANY);

  private record Bare(int tag) implements Message {
    @Override
    public void write(Buffer out) {}
  }

  @ParameterizedTest
  @CsvSource({"1, 01", "254, fe", "255, ff00ff", "300, ff012c", "999, ff03e7"})
  void aTagTakesOneByteOrThree(int tag, String hex) {
    byte[] bytes = Wire.toBytes(out -> Messages.put(out, new Bare(tag)));

    assertThat(HexFormat.of().formatHex(bytes)).isEqualTo(hex);
    assertThat(Messages.get(new Buffer(bytes), READER)).isEqualTo(new Bare(tag));
  }

  @Test
  void aTagBeyondAllRangesIsMalformed() {
    assertThatThrownBy(() -> Messages.get(new Buffer(new byte[] {-1, -1, -1}), READER))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("65535");
  }
}
