package dev.leasehold;

import dev.leasehold.internal.net.PemIdentity;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * How a process protects its connections. Every process of a cluster must use TLS, or none.
 *
 * <p>TLS is mutual: both ends show a certificate, and any certificate from a trusted authority is
 * admitted, whatever names it holds. So give each cluster an authority of its own.
 */
public final class Security {
  private static final Security LOOPBACK_ONLY = new Security(null, null, null, false);
  private static final Security PLAINTEXT = new Security(null, null, null, true);

  private final @Nullable Supplier<SSLContext> context;
  private final @Nullable Supplier<SSLContext> httpContext;
  private final @Nullable Supplier<Instant> expiry;
  private final boolean beyondLoopback;

  private Security(
      @Nullable Supplier<SSLContext> context,
      @Nullable Supplier<SSLContext> httpContext,
      @Nullable Supplier<Instant> expiry,
      boolean beyondLoopback) {
    this.expiry = expiry;
    this.context = context;
    this.httpContext = httpContext;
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
   * Returns mutual TLS from PEM files, which are read now and again whenever they have changed. New
   * connections then use the new files, and open ones go on while the other end is trusted. A
   * change that cannot be used is logged and passed over.
   *
   * @param certificate this process's certificate, followed by any intermediate ones. One that
   *     allows only {@code serverAuth} will do for HTTP, and a member refuses it when it starts
   * @param key its private key, not encrypted
   * @param authority the certificates of the authorities to trust
   * @throws IllegalArgumentException if a file cannot be used; the message names it and the cause
   */
  public static Security pem(Path certificate, Path key, Path authority) {
    PemIdentity files = new PemIdentity(certificate, key, authority);
    return new Security(files::forLinks, files::forWeb, files::expiry, true);
  }

  /** Returns mutual TLS from a context that has both a key and the authorities to trust. */
  public static Security of(SSLContext context) {
    Objects.requireNonNull(context, "context");
    return new Security(() -> context, () -> context, null, true);
  }

  /** Returns when this process's certificate expires, unless there is none or it is not known. */
  public Optional<Instant> certificateExpiry() {
    return Optional.ofNullable(expiry).map(Supplier::get);
  }

  /** Returns the TLS context, if TLS is on. */
  public Optional<SSLContext> sslContext() {
    return Optional.ofNullable(context).map(Supplier::get);
  }

  /**
   * Returns the context for an HTTP server, if TLS is on. One that is read from files uses the
   * JVM's own TLS, and its certificate need not allow {@code clientAuth}.
   */
  public Optional<SSLContext> httpContext() {
    return Optional.ofNullable(httpContext).map(Supplier::get);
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
