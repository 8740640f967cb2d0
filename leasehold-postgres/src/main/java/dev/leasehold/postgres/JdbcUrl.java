package dev.leasehold.postgres;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Properties;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.postgresql.Driver;

/**
 * A JDBC URL, taken apart. The driver logs the URLs that it is given, so it gets one that names
 * only the database, and all else as properties. No message here shows any part of the URL.
 */
final class JdbcUrl {
  private static final Pattern LOOPBACK = Pattern.compile("(?i)localhost|127(\\.\\d+){3}|\\[::1]");

  /** Has no room for {@code user:password@}, or for settings after a semicolon. */
  private static final Pattern PLACE =
      Pattern.compile("jdbc:postgresql:(//((\\[[^]@]*]|[^:/@,=\\[]*)(:\\d+)?(,|/))+)?[^/=@]*");

  /** The driver looks for these in the URL alone. */
  private static final Set<String> KEPT = Set.of("service", "host", "port", "dbname");

  /** A URL for each host, in the order given. */
  final List<String> hosts = new ArrayList<>();

  private final Properties settings = new Properties();

  JdbcUrl(String url) {
    String[] parts = url.strip().split("\\?", 2);
    if (!PLACE.matcher(parts[0]).matches() && !parts[0].equals("jdbc:postgresql://")) {
      throw malformed();
    }
    settings.setProperty("ApplicationName", "leasehold");
    settings.setProperty("connectTimeout", "2");
    settings.setProperty("socketTimeout", Integer.toString(Link.PATIENCE_SECONDS));
    StringJoiner kept = new StringJoiner("&", "?", "").setEmptyValue("");
    for (String setting : parts.length == 1 ? new String[0] : parts[1].split("&", -1)) {
      String[] pair = setting.split("=", 2);
      String value = pair.length == 1 ? "" : decode(pair[1]);
      if (!pair[0].endsWith("password") && value.toLowerCase(Locale.ROOT).contains("password=")) {
        throw new IllegalArgumentException("Put & between the settings of the store's JDBC URL");
      }
      if (KEPT.contains(pair[0].toLowerCase(Locale.ROOT))) {
        kept.add(setting);
      } else {
        settings.setProperty(pair[0], value);
      }
    }
    String place = parts[0] + kept;
    Properties parsed = Driver.parseURL(place, settings);
    if (parsed == null) {
      throw malformed();
    }
    String[] names = parsed.getProperty("PGHOST").split(",", -1);
    String[] ports = parsed.getProperty("PGPORT").split(",", -1);
    for (int i = 0; i < names.length; i++) {
      String name = URLEncoder.encode(names[i], StandardCharsets.UTF_8);
      hosts.add(
          parts[0]
              + new StringJoiner("&", "?", "")
                  .merge(kept)
                  .add("host=" + name)
                  .add("port=" + ports[i]));
    }
    if (!Stream.of(names).allMatch(LOOPBACK.asMatchPredicate())) {
      // The driver's own default accepts any certificate, and falls back to plaintext.
      settings.putIfAbsent("sslmode", "verify-full");
    }
  }

  /** Returns a copy of the driver's settings: the URL's own, over this store's defaults. */
  Properties settings() {
    return (Properties) settings.clone();
  }

  private static String decode(String value) {
    try {
      return URLDecoder.decode(value, StandardCharsets.UTF_8);
    } catch (IllegalArgumentException quotesTheValue) {
      throw new IllegalArgumentException("Write each % in the store's JDBC URL as %25");
    }
  }

  private static IllegalArgumentException malformed() {
    return new IllegalArgumentException(
        "The store needs a JDBC URL, like jdbc:postgresql://HOST:5432/DATABASE?user=NAME");
  }
}
