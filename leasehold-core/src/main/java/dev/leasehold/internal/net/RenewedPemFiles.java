package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.log.Logs;
import dev.leasehold.internal.protocol.Timing;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import javax.net.ssl.SSLContext;
import org.slf4j.Logger;

/**
 * A TLS context that follows its PEM files. They are looked at when the context is asked for, so
 * there is no thread to stop. Their contents are compared, since a copy or a link may keep a date.
 */
final class RenewedPemFiles {
  private static final Logger LOG = Logs.of(RenewedPemFiles.class);
  private static final long LOOK_NANOS = Timing.SECOND_NANOS;
  private static final long WARNING_GAP_NANOS = 3600 * Timing.SECOND_NANOS;

  /** Tools renew with a third of a certificate's life left, so at a tenth something is wrong. */
  private static final int WARNING_SHARE = 10;

  private final Path certificate;
  private final Path key;
  private final Path authority;
  private final boolean isForWeb;
  private PemFiles.Loaded loaded;
  private List<String> contents;
  private String lastProblem = "";
  private long lookNanos;
  private long warningNanos;

  RenewedPemFiles(Path certificate, Path key, Path authority, boolean isForWeb) {
    this.isForWeb = isForWeb;
    this.certificate = certificate;
    this.key = key;
    this.authority = authority;
    contents = List.of(text(certificate), text(key), text(authority));
    loaded = PemFiles.load(certificate, key, authority, isForWeb);
  }

  SSLContext context() {
    return current().context();
  }

  Instant expiry() {
    return current().expiry();
  }

  private synchronized PemFiles.Loaded current() {
    long now = Clock.SYSTEM.nanos();
    if (now >= lookNanos) {
      lookNanos = now + LOOK_NANOS;
      reload();
      Duration margin = Duration.between(loaded.issued(), loaded.expiry()).dividedBy(WARNING_SHARE);
      if (now >= warningNanos && Instant.now().plus(margin).isAfter(loaded.expiry())) {
        warningNanos = now + WARNING_GAP_NANOS;
        LOG.warn(
            "{} is valid only until {}, and after that no connection works. Replace the file; no restart is needed",
            certificate,
            loaded.expiry());
      }
    }
    return loaded;
  }

  private void reload() {
    List<String> found = List.of(text(certificate), text(key), text(authority));
    if (found.equals(contents)) {
      return;
    }
    try {
      PemFiles.Loaded next = PemFiles.load(certificate, key, authority, isForWeb);
      // An authority may be dropped at any time, but a certificate that works is not given up.
      boolean sameAuthorities = found.get(2).equals(contents.get(2));
      if (next.objection() != null && loaded.objection() == null && sameAuthorities) {
        throw new IllegalArgumentException(
            "%s does not lead to an authority in %s: %s"
                .formatted(certificate, authority, next.objection()));
      }
      if (!next.context().getProvider().equals(loaded.context().getProvider())) {
        throw new IllegalArgumentException(
            key + " is of a kind that peers with the present kind of key cannot talk with");
      }
      loaded = next;
      contents = found;
      lastProblem = "";
      LOG.info("Loaded {} again; it is valid until {}", certificate, loaded.expiry());
    } catch (IllegalArgumentException e) {
      // The files may be half written, or not valid yet, so they are tried again.
      String problem = String.valueOf(e.getMessage());
      if (!problem.equals(lastProblem)) {
        lastProblem = problem;
        LOG.warn("Keeping the TLS files as they were loaded before: {}", problem);
      }
    }
  }

  /** Returns nothing for a file that cannot be read, whose loading then names the cause. */
  private static String text(Path file) {
    try {
      return Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      return "";
    }
  }
}
