package dev.leasehold;

import dev.leasehold.internal.protocol.CarriedCalls;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.wire.Text;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Names a write, so that it takes effect at most once however often, and through whichever process,
 * it is retried. An id is scoped to the keys of its call, and <b>its name runs once on them</b>.
 * Store the time with the order, and pass it on every retry. It may come back rounded or cut, up to
 * whole seconds. With any other time the call throws {@link RequestIdReusedException}.
 *
 * <p>An id is remembered for 24 hours from that time, by default, and so is the library's own,
 * which {@link OutcomeUnknownException} carries. A later retry ends in that exception, which says
 * that it {@linkplain OutcomeUnknownException#isTooOld is too old}, and does not run. After that
 * time the name is free for a new request.
 *
 * <p>One of the library's ids that comes from a {@link History} or a {@link Feed} says by itself
 * that its write was applied to that key. Its text ends with {@code -applied-} and a code. A call
 * on that key under it throws {@link IllegalArgumentException}, and does not run. On other keys it
 * is an id like any other. It equals the same id from an {@link OutcomeUnknownException}.
 *
 * <p>The id of an {@link OutcomeUnknownException} whose call had none ends with {@code -call-} and
 * digests of that call, so keep all of its text. Its arguments count as those over 1 KiB do below.
 *
 * <p>A later call under the id is compared with the first:
 *
 * <ul>
 *   <li>Arguments are compared by value. The order of fields, of a set or of a map does not matter,
 *       nor does a cipher that writes the same contents differently each time.
 *   <li>A deploy may change the argument's class between two tries. An added field that is left
 *       unset makes no difference.
 *   <li>If the calls differ only where a true retry could, the later one throws {@link
 *       UnverifiedRetryException}. That covers the time to live, a field that one build lacks or
 *       fills otherwise, one that a constructor fills from a setting or the clock, a {@code
 *       transient} field that your codec stores, and a change of codec. Only digests are kept of an
 *       argument over 1 KiB, so after a deploy any difference in it may end so. If the first
 *       request was refused or failed, such a call throws {@link UpdateFailedException} instead.
 *   <li>Any other difference throws {@link RequestIdReusedException}.
 * </ul>
 *
 * <p>A failure of the codec does not use up your id, so retry once the value is repaired or the
 * deploy is over. A wrong clock can make a write end as unknown. It cannot make one run twice under
 * the same name and time.
 *
 * @param name the caller's name for the request; in the library's own ids, empty or such an ending
 * @param member the member that made one of the library's ids; otherwise 0
 * @param sequence that member's number for it; otherwise 0
 */
public record RequestId(String name, long member, long sequence, long issuedAtMillis) {
  private static final Pattern LIBRARYS_NAME =
      Pattern.compile(
          "/[0-9]+(%s[0-9a-f]{16}|%s[\\w-]+)$".formatted(RecordedIds.MARK, CarriedCalls.MARK));

  /** Checks the parts. Callers use {@link #of} or {@link #parse}. */
  public RequestId {
    if (member == 0) {
      Text.check("A request id", name, Limits.MAX_NAME_BYTES);
    }
  }

  /**
   * Returns the id of a request, from a name such as an order number and when the order was made.
   */
  public static RequestId of(String name, Instant issuedAt) {
    return new RequestId(name, 0, 0, issuedAt.toEpochMilli());
  }

  /** Returns the id of a request, from its number and when it was made. */
  public static RequestId of(long number, Instant issuedAt) {
    return of(Long.toString(number), issuedAt);
  }

  /** Reads what {@link #toString()} wrote, such as {@code order-17@2027-01-05T12:00:00Z}. */
  public static RequestId parse(String text) {
    try {
      int at = text.lastIndexOf('@');
      Matcher named = LIBRARYS_NAME.matcher(text).region(at + 1, text.length());
      int end = named.find() ? named.start(1) : text.length();
      String[] tail = text.substring(at + 1, end).split("/", -1);
      long millis = Instant.parse(tail[0]).toEpochMilli();
      return tail.length == 1
          ? new RequestId(text.substring(0, at), 0, 0, millis)
          : new RequestId(
              text.substring(end), Long.parseLong(tail[1]), Long.parseLong(tail[2]), millis);
    } catch (RuntimeException e) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a request id; one looks like order-17@2027-01-05T12:00:00Z", e);
    }
  }

  /** Whether the library made this id, not a caller. */
  public boolean generated() {
    return member != 0;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RequestId id
        && sequence == id.sequence
        && member == id.member
        && issuedAtMillis == id.issuedAtMillis
        && (member != 0 || name.equals(id.name));
  }

  /**
   * Written out, since the record's own is slow to link and to compile, and every write needs it.
   */
  @Override
  public int hashCode() {
    return (member == 0 ? name.hashCode() : 0)
        + Long.hashCode(
            member * 0x9E3779B97F4A7C15L + sequence + (member == 0 ? issuedAtMillis : 0));
  }

  @Override
  public String toString() {
    String time = "@" + Instant.ofEpochMilli(issuedAtMillis);
    return generated() ? time + "/" + member + "/" + sequence + name : name + time;
  }
}
