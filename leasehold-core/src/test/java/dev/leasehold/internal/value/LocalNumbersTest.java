package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import org.junit.jupiter.api.Test;

/** A getter's {@code String.format} goes by the default locale of whichever process writes. */
class LocalNumbersTest {
  static final class Player {
    private double rating;

    public String getRating() {
      return String.format("%.2f", rating);
    }

    public void setRating(String text) {
      rating = Double.parseDouble(text.replace(',', '.'));
    }
  }

  private static final Codec<Player> PLAYER = Codecs.json(Player.class);

  @Test
  void aNumberReadsWithEitherMark() {
    assertThat(json("{'rating':'4,50'}").decodeWhole(PLAYER).rating).isEqualTo(4.5);
    assertThat(json("{'rating':'4.50'}").decodeWhole(PLAYER).rating).isEqualTo(4.5);
  }

  static final class Sign {
    private String text = "";

    public String getText() {
      return text.strip();
    }

    public void setText(String given) {
      text = given.replace(',', '.');
    }
  }

  @Test
  void theMarksOfATextCount() {
    assertThatThrownBy(() -> json("{'text':'10,20'}").decodeWhole(Codecs.json(Sign.class)))
        .hasMessageContaining("would change what is stored");
  }

  @Test
  void noDigitIsLostForThat() {
    assertThatThrownBy(() -> json("{'rating':'4,505'}").decodeWhole(PLAYER))
        .hasMessageContaining("would change what is stored");
  }
}
