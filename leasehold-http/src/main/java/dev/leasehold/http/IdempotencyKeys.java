package dev.leasehold.http;

import dev.leasehold.RequestId;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Makes a request id of an {@code Idempotency-Key}. The key must hold its own time: were it dated
 * on arrival, a retry that came after the cluster had forgotten it would run again. The id's name
 * starts with the token's, which keeps two clients' keys apart and shows in history who wrote.
 */
final class IdempotencyKeys {
  static final String HEADER = "Idempotency-Key";
  static final String FORMS =
      "A version 7 UUID, or NAME@TIME as in order-17@2027-01-05T12:00:00Z, with up to 80 letters,"
          + " digits and ._:=+/- in the name. Make it once for each order, and send the same on every retry";

  private static final String PREFIX = "http:";

  /** A member takes ids up to an hour ahead. The rest is for the members' clocks. */
  private static final Duration MOST_AHEAD = Duration.ofMinutes(30);

  private static final Pattern UUID_7 =
      Pattern.compile(
          "(?i)([0-9a-f]{8})-([0-9a-f]{4})-7[0-9a-f]{3}-[89ab][0-9a-f]{3}-[0-9a-f]{12}");
  private static final Pattern DATED = Pattern.compile("([\\w.:=+/-]{1,80})@([0-9]{4}-[^,]*)");

  private IdempotencyKeys() {}

  static RequestId idOf(Request request) {
    String header = request.header(HEADER);
    if (header == null) {
      throw Fault.BAD_IDEMPOTENCY_KEY.because("Every write needs one. " + FORMS);
    }
    // The header's specification puts it in quotes, and most clients do not.
    boolean quoted = header.length() > 1 && header.startsWith("\"") && header.endsWith("\"");
    RequestId id =
        parse(
            PREFIX + request.token.name() + ":",
            quoted ? header.substring(1, header.length() - 1) : header);
    Instant now = Instant.now();
    if (id.issuedAtMillis() > now.plus(MOST_AHEAD).toEpochMilli()) {
      throw Fault.CLOCK_AHEAD.because(
          "It is dated %s, over %d minutes after this member's time, which is %s"
              .formatted(Instant.ofEpochMilli(id.issuedAtMillis()), MOST_AHEAD.toMinutes(), now));
    }
    return id;
  }

  private static RequestId parse(String scope, String key) {
    Matcher uuid = UUID_7.matcher(key);
    if (uuid.matches()) {
      long millis = Long.parseLong(uuid.group(1) + uuid.group(2), 16);
      return RequestId.of(scope + key.toLowerCase(Locale.ROOT), Instant.ofEpochMilli(millis));
    }
    Matcher dated = DATED.matcher(key);
    if (!dated.matches()) {
      throw Fault.BAD_IDEMPOTENCY_KEY.because("It must hold the time when it was made. " + FORMS);
    }
    try {
      return RequestId.of(scope + dated.group(1), OffsetDateTime.parse(dated.group(2)).toInstant());
    } catch (DateTimeException e) {
      throw Fault.BAD_IDEMPOTENCY_KEY.because("Its time must be valid, and have a zone. " + FORMS);
    }
  }

  /** Returns the name of the token that made a request, or null if it did not come over HTTP. */
  static @Nullable String tokenOf(RequestId id) {
    int end = id.name().indexOf(':', PREFIX.length());
    return id.name().startsWith(PREFIX) && end > 0
        ? id.name().substring(PREFIX.length(), end)
        : null;
  }
}
