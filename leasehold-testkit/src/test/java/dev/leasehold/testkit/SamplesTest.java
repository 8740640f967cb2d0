package dev.leasehold.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Migration;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SamplesTest {
  record Price(long gold) {}

  record Cents(long cents) {}

  @TempDir Path folder;

  @BeforeEach
  void saveVersionZero() {
    Samples.check(folder, Codecs.json(Price.class), Map.of("sword", new Price(3)));
  }

  private static Codec<Cents> times(int factor) {
    return Codecs.versioned(
        Codecs.json(Cents.class),
        Migration.json(
            1,
            json -> json.put("cents", json.remove("gold").asLong() * factor),
            json -> json.put("gold", json.remove("cents").asLong() / factor)));
  }

  @Test
  void eachVersionIsSavedAndADroppedOneIsPassedOver() {
    Samples.check(folder, times(100), Map.of("sword", new Cents(300)));
    Samples.check(
        folder, Codecs.versioned(Codecs.json(Cents.class), 1), Map.of("sword", new Cents(300)));

    assertThat(folder.resolve("sword.v0")).hasContent("{\"gold\":3}");
    assertThat(folder.resolve("sword.v1")).hasContent("{\"@leasehold.v\":1,\"cents\":300}");
  }

  @Test
  void aMigrationThatIsWrongInBothDirectionsFailsAndSavesNothing() {
    assertThatThrownBy(() -> Samples.check(folder, times(10), Map.of("sword", new Cents(300))))
        .isInstanceOf(AssertionError.class)
        .hasMessageContainingAll("sword.v0", "cents");
    assertThat(folder.resolve("sword.v1")).doesNotExist();
  }

  @Test
  void aChangeWithoutAVersionAndAForgottenSampleFail() {
    assertThatThrownBy(
            () -> Samples.check(folder, Codecs.json(Cents.class), Map.of("sword", new Cents(300))))
        .hasMessageContaining("declare a new version");
    assertThatThrownBy(() -> Samples.check(folder, times(100), Map.of()))
        .hasMessageContaining("has no value");
  }
}
