package game;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.springframework.util.Assert;

/** Checks clients' text, so that what no build can store gets a 400 and is not sent again. */
final class Texts {
  private Texts() {}

  static void requireStorable(String text) {
    Assert.isTrue(
        text == null || UTF_8.newEncoder().canEncode(text), "text holds half of a surrogate pair");
  }
}
