package dev.leasehold.internal.codec.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import dev.leasehold.Codecs;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The class files give the default that a real reading does. No class here takes a short name. */
class FieldDefaultTest {
  private static final AtomicInteger ALARMS = new AtomicInteger();

  private static void check(String name) {
    if (name.length() >= 3) {
      return;
    }
    ALARMS.incrementAndGet();
    throw new IllegalArgumentException("too short: " + name);
  }

  enum Grade {
    PLAIN,
    RARE
  }

  record Point(int x, int y) {}

  record Numbers(
      String name, long a, double b, float c, short d, char e, Boolean f, int g, byte h) {
    Numbers {
      check(name);
      a = a <= 0 ? ((a + 7) * 3) << 33 : a;
      b = b < 0.5 ? -(b - 1) / 4 : b;
      c = c > 1 ? c : c + 0.1f;
      d = (short) Math.max(d, 40_000);
      e = e == 0 ? 'x' : e;
      f = f == null || f;
      g =
          switch (g) {
            case 0 -> (g - 1) >>> 28;
            case 1000 -> 2;
            default -> g;
          };
      h--;
    }
  }

  @SuppressWarnings("ArrayRecordComponent")
  record Things(
      String name,
      List<String> a,
      Map<String, Point> b,
      Grade c,
      int[][] d,
      String e,
      Duration f,
      Set<Grade> g,
      List<Integer> h) {
    Things {
      for (int i = 0; i < name.length(); i++) {
        if (!Character.isLetter(name.charAt(i)) || name.length() < 3) {
          throw new IllegalArgumentException();
        }
      }
      a = Objects.requireNonNullElseGet(a, ArrayList::new);
      b = Optional.ofNullable(b).orElseGet(() -> Map.of("home", new Point(1, 2)));
      c = (Object) c instanceof Grade given ? given : Grade.RARE;
      if (d == null) {
        d = new int[2][1];
        d[1][0] = d.length;
      }
      e = e == null ? "a " + c.ordinal() + true : e;
      f = orHour(f);
      g = g == null ? EnumSet.allOf(Grade.class) : g;
      if (h == null) {
        h = new ArrayList<>(Arrays.asList(8, 9));
        for (int i = 0; i < 3; i++) {
          h.add(i);
        }
      }
    }

    private static Duration orHour(Duration given) {
      try {
        return Duration.parse(String.valueOf(given));
      } catch (DateTimeParseException none) {
        return Duration.parse("PT" + Grade.RARE.ordinal() + "H");
      }
    }
  }

  static class Named {
    public final String name;
    public final List<String> titles = new ArrayList<>();

    Named(String name) {
      check(name);
      this.name = name;
      titles.add(getClass().getSimpleName());
    }
  }

  static final class Made extends Named {
    private final Integer lives;
    public long gold = 10;

    private Made(String name, Integer lives) {
      super(name);
      this.lives = lives;
    }

    @JsonCreator
    static Made of(@JsonProperty("name") String name, @JsonProperty("lives") Integer lives) {
      return new Made(name, lives);
    }

    public Integer getLives() {
      return lives == null ? 3 : lives;
    }
  }

  @JsonDeserialize(builder = Built.Builder.class)
  record Built(String name, int lives) {
    static final class Builder {
      private String name;
      private int lives = 3;

      Builder withName(String given) {
        name = given;
        return this;
      }

      Builder withLives(int given) {
        lives = given;
        return this;
      }

      Built build() {
        check(name);
        return new Built(name, lives);
      }
    }
  }

  record Collecting(String name, Integer lives) {
    Collecting {
      List<String> complaints = new ArrayList<>();
      if (name == null || name.length() < 3) {
        complaints.add("short");
      }
      if (isNumber(name) || !starts(name, "s") || starts(name, "x")) {
        complaints.add("odd");
      }
      int letters = 0;
      for (int i = 0; i < name.length(); i++) {
        letters += Character.isLetter(name.charAt(i)) ? 1 : 0;
      }
      if (letters < 3 || isNumber(name)) {
        throw new IllegalArgumentException("no word");
      }
      requireNone(complaints);
      lives = lives == null ? 3 : lives;
    }

    private static void requireNone(List<String> complaints) {
      if (!complaints.isEmpty()) {
        throw new IllegalArgumentException(complaints.toString());
      }
    }

    private static boolean starts(String name, String start) {
      return !name.isEmpty() && name.startsWith(start);
    }

    private static boolean isNumber(String text) {
      try {
        var unused = Long.parseLong(text);
        return true;
      } catch (NumberFormatException other) {
        return false;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Numbers.class, Things.class, Made.class, Built.class, Collecting.class})
  void eachDefaultIsFoundAndNothingOutsideIsTouched(Class<?> type) {
    @SuppressWarnings("unchecked")
    JsonCodec<Object> codec = (JsonCodec<Object>) Codecs.json(type);
    Object read = codec.decode("{\"name\":\"sword\"}".getBytes(StandardCharsets.UTF_8));
    Node real = Node.parse(new String(codec.write(read), StandardCharsets.UTF_8));
    assertThat(codec.outline().members())
        .filteredOn(member -> !member.name().equals("name"))
        .isNotEmpty()
        .allSatisfy(
            member -> {
              boolean isDerived = type == Things.class && member.name().equals("e");
              assertThat(member.missing().constant())
                  .as(member.name())
                  .isEqualTo(isDerived ? null : real.field(member.name()).toJson());
            });
    assertThat(ALARMS).hasValue(0);
  }

  record Unsteady(String name, Instant joined, String nick, String clan) {
    Unsteady {
      joined = joined == null ? Instant.now() : joined;
      nick = nick == null ? name : nick;
      clan = clan.strip();
    }
  }

  @Test
  void oneThatComesFromElsewhereOrIsDemandedIsNone() {
    assertThat(((JsonCodec<?>) Codecs.json(Unsteady.class)).outline().members())
        .extracting(member -> member.missing().initialJson())
        .containsExactly("null", FieldDefault.VARIES, FieldDefault.VARIES, FieldDefault.VARIES);
  }
}
