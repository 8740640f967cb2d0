package dev.leasehold.http;

import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.UnknownFields;

/**
 * Tells a client why a codec cannot read its value. A codec takes all bytes for stored ones, and so
 * advises changing the class, even in ways that lose data. Here it is the body that must change.
 */
final class BadValues {
  private BadValues() {}

  static Problem of(UnknownFields unknown) {
    String detail =
        unknown.ofAnotherBuild()
            ? "The body holds %s, for which this member's class has no place. Check the names, or call a member with a newer build"
            : "The body holds %s, which this member could not store as it was sent";
    return Fault.BAD_VALUE.because(detail.formatted(unknown.example()));
  }

  static Problem of(CodecException failure) {
    return Fault.BAD_VALUE.because(
        String.valueOf(failure.getMessage())
            .replaceFirst("^.*? cannot be read from these bytes: ", "")
            .replaceFirst(
                "(?s)A stored (\\S+) has the unknown field ('.*?') and lacks .*",
                "$1 has no field $2")
            .replaceFirst(
                "(?s)this build would change what is stored in (\\S+): (.*?)\\. If that is meant.*",
                "$1 cannot be stored as it was sent: $2")
            // Jackson adds one of its settings, and a place in bytes that the client has not sent.
            .replaceFirst("(?s)( \\(but could if coercion|\\n at \\[Source).*", ""));
  }
}
