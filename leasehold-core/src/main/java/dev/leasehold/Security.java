package dev.leasehold;

import dev.leasehold.internal.net.PemFiles;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How a process protects its connections. Every process of a cluster must use TLS, or none.
 *
 * <p>TLS is mutual: both ends show a certificate, and any certificate from a trusted authority is
 * admitted, whatever names it holds. So give each cluster an authority of its own.
 */
public final class Security {
  private static final Security LOOPBACK_ONLY = new Security(null, false);
  private static final Security PLAINTEXT = new Security(null, true);

  private final @Nullable SSLContext context;
  private final boolean beyondLoopback;

  private Security(@Nullable SSLContext context, boolean beyondLoopback) {
    this.context = context;
    this.beyondLoopback = beyondLoopback;
  }

  /** Returns the default: no TLS, and no connection to or from another machine. */
  public static Security loopbackOnly() {
    return LOOPBACK_ONLY;
  }

  /** Returns no protection at all: whoever can reach a port can read and change every key. */
  public static Security plaintext() {
    return PLAINTEXT;
  }

  /**
   * Returns mutual TLS from PEM files, which are read now.
   *
   * @param certificate this process's certificate, followed by any intermediate ones
   * @param key its private key, not encrypted
   * @param authority the certificates of the authorities to trust
   * @throws IllegalArgumentException if a file cannot be used; the message names it and the cause
   */
  public static Security pem(Path certificate, Path key, Path authority) {
    return of(PemFiles.context(certificate, key, authority));
  }

  /** Returns mutual TLS from a context that has both a key and the authorities to trust. */
  public static Security of(SSLContext context) {
    return new Security(Objects.requireNonNull(context, "context"), true);
  }

  /** Returns the TLS context, if TLS is on. */
  public Optional<SSLContext> sslContext() {
    return Optional.ofNullable(context);
  }

  /** Returns whether a process may listen on this address, or connect to it. */
  public boolean allows(InetAddress address) {
    return beyondLoopback || address.isLoopbackAddress();
  }

  @Override
  public String toString() {
    return context != null ? "mutual TLS" : beyondLoopback ? "plaintext" : "loopback only";
  }
}
