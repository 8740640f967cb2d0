package dev.leasehold.internal.net;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;

/** Reads a TLS context from PEM files. */
public final class PemFiles {
  private PemFiles() {}

  public static SSLContext context(Path certificate, Path key, Path authority) {
    try {
      return ((JdkSslContext)
              SslContextBuilder.forServer(certificate.toFile(), key.toFile())
                  .trustManager(authority.toFile())
                  .sslProvider(SslProvider.JDK)
                  .build())
          .context();
    } catch (IOException e) {
      throw new IllegalArgumentException("Cannot use " + certificate + " with " + key, e);
    }
  }
}
