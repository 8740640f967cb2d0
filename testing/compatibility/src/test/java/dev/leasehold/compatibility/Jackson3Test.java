package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import dev.leasehold.Codecs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Spring Boot 4 brings Jackson 3, whose own annotations Jackson 2 would pass over. */
class Jackson3Test {
  @tools.jackson.databind.annotation.JsonNaming(
      tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Named(long goldCoins) {}

  record Custom(
      @tools.jackson.databind.annotation.JsonSerialize(
              using = tools.jackson.databind.ser.std.ToStringSerializer.class)
          long id) {}

  record Nested(Map<String, List<Optional<Named>>> deep) {}

  @tools.jackson.databind.annotation.JsonNaming(
      tools.jackson.databind.PropertyNamingStrategies.SnakeCaseStrategy.class)
  @com.fasterxml.jackson.databind.annotation.JsonNaming(
      PropertyNamingStrategies.SnakeCaseStrategy.class)
  record Both(long goldCoins, @JsonProperty("lvl") int level) {}

  @ParameterizedTest
  @ValueSource(classes = {Named.class, Custom.class, Nested.class})
  void itsAnnotationsAreRefusedAtOnce(Class<?> type) {
    assertThatThrownBy(() -> Codecs.json(type))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("@tools.jackson");
    assertThatThrownBy(() -> Codecs.json(new ObjectMapper(), type))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void aClassThatIsAnnotatedForBothIsStoredAsBothWouldWriteIt() {
    Both value = new Both(5, 2);
    assertThat(Codecs.json(Both.class).encode(value))
        .isEqualTo(new tools.jackson.databind.json.JsonMapper().writeValueAsBytes(value));
  }
}
