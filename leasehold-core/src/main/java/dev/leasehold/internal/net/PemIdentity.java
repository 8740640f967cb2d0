package dev.leasehold.internal.net;

import java.nio.file.Path;
import java.time.Instant;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * One set of PEM files, which may serve a cluster's links, an HTTP server, or both. The two ask
 * different things of a certificate, so each follows the files by itself from its first use on.
 */
public final class PemIdentity {
  private final Path certificate;
  private final Path key;
  private final Path authority;
  private @Nullable RenewedPemFiles links;
  private @Nullable RenewedPemFiles web;
  private boolean hasLinks;

  /** Throws {@link IllegalArgumentException} if the files can serve neither. */
  public PemIdentity(Path certificate, Path key, Path authority) {
    this.certificate = certificate;
    this.key = key;
    this.authority = authority;
    var unused = PemFiles.allowsDialling(certificate) ? links() : web();
  }

  private RenewedPemFiles links() {
    links = links != null ? links : new RenewedPemFiles(certificate, key, authority, false);
    return links;
  }

  private RenewedPemFiles web() {
    web = web != null ? web : new RenewedPemFiles(certificate, key, authority, true);
    return web;
  }

  public synchronized SSLContext forLinks() {
    SSLContext context = links().context();
    hasLinks = true;
    return context;
  }

  public synchronized SSLContext forWeb() {
    return web().context();
  }

  public synchronized Instant expiry() {
    return (hasLinks || web == null ? links() : web).expiry();
  }
}
