package dev.leasehold.server.config;

import java.io.IOException;
import java.io.StringReader;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Properties;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A properties file whose every setting must be known, and be given once. */
final class SettingsText {
  private static final Pattern TIME = Pattern.compile("(?i)(\\d{1,9}) ?([smhd])");
  private static final Map<String, Long> SECONDS =
      Map.of("s", 1L, "m", 60L, "h", 3600L, "d", 86_400L);

  private final Map<String, String> unread = new TreeMap<>();

  SettingsText(String text) throws IOException {
    new Properties() {
      @Override
      public synchronized @Nullable Object put(Object name, Object value) {
        if (unread.put(name.toString(), value.toString().strip()) != null) {
          throw new IllegalArgumentException(name + " is set twice");
        }
        return null;
      }
    }.load(new StringReader(text.replace("\uFEFF", "")));
  }

  boolean has(String name) {
    return unread.containsKey(name);
  }

  List<String> namesStartingWith(String prefix) {
    return unread.keySet().stream().filter(name -> name.startsWith(prefix)).toList();
  }

  /** Returns a setting as {@code parser} reads it, naming the setting in any complaint. */
  <T> T take(String name, Function<String, T> parser) {
    String value = unread.remove(name);
    if (value == null) {
      throw new IllegalArgumentException(name + " is missing");
    }
    if (value.matches("[\"'].*|.*\\s[#;].*")) {
      throw new IllegalArgumentException(
          name + "=" + value + ": write no quotes, and put a comment on a line of its own");
    }
    try {
      return parser.apply(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(name + "=" + value + ": " + e.getMessage(), e);
    }
  }

  void requireAllTaken() {
    if (!unread.isEmpty()) {
      throw new IllegalArgumentException(
          "these settings are unknown or unused: "
              + unread.keySet()
              + " (shards count from shard.0 without a gap; tls.* needs security=tls)");
    }
  }

  static String line(String name, String value) {
    return name + "=" + value.replace("\\", "\\\\");
  }

  /** Adds a setting at the end, with the line ending that the text has. */
  static String append(String text, String name, String value) {
    String newline = text.contains("\r\n") ? "\r\n" : "\n";
    return text + (text.endsWith("\n") ? "" : newline) + line(name, value) + newline;
  }

  /** Gives a setting another value, in place of its line and any that continue it. */
  static String change(String text, String name, String value) {
    String start = "(?m)^([\\s\uFEFF]*)" + Pattern.quote(name) + "(?=[\\s=:])";
    Matcher setting = Pattern.compile(start + "(?:[^\\\\\r\n]++|\\\\\\R|\\\\.)*").matcher(text);
    if (!setting.find()) {
      throw new IllegalArgumentException("Write " + name + " as a plain name=value line");
    }
    return text.substring(0, setting.end(1)) + line(name, value) + text.substring(setting.end());
  }

  static int number(String text) {
    if (!text.matches("\\d{1,9}")) {
      throw new IllegalArgumentException("write a whole number");
    }
    return Integer.parseInt(text);
  }

  static Duration time(String text) {
    Matcher time = TIME.matcher(text);
    if (!time.matches()) {
      throw new IllegalArgumentException("write a whole number and a unit: 90s, 30m, 24h or 7d");
    }
    long unit = Objects.requireNonNull(SECONDS.get(time.group(2).toLowerCase(Locale.ROOT)));
    return Duration.ofSeconds(Long.parseLong(time.group(1)) * unit);
  }
}
