package dev.leasehold.internal.net;

import dev.leasehold.internal.log.Logs;
import java.security.GeneralSecurityException;
import java.security.Provider;
import java.security.PublicKey;
import java.security.interfaces.ECPublicKey;
import javax.net.ssl.SSLContext;
import org.conscrypt.Conscrypt;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Chooses the TLS library for a context that is read from files. The JDK's is written in Java, and
 * a new JVM spends ten seconds of CPU on running and compiling it. Conscrypt is BoringSSL, and
 * needs a quarter of that. It is not registered, so the rest of the JVM is not affected.
 */
final class TlsProvider {
  private static final Logger LOG = Logs.of(TlsProvider.class);
  private static final int LARGEST_CURVE_BITS = 384;
  private static final @Nullable Provider NATIVE = load();

  private TlsProvider() {}

  /** Returns a context that is yet to be initialized, for a process that has this key. */
  static SSLContext newContext(PublicKey own) throws GeneralSecurityException {
    return NATIVE != null && isUsual(own)
        ? SSLContext.getInstance("TLS", NATIVE)
        : SSLContext.getInstance("TLS");
  }

  /** Whether BoringSSL accepts a peer that has such a key. */
  private static boolean isUsual(PublicKey key) {
    return key instanceof ECPublicKey curved
        ? curved.getParams().getOrder().bitLength() <= LARGEST_CURVE_BITS
        : key.getAlgorithm().equals("RSA");
  }

  private static @Nullable Provider load() {
    try {
      return Conscrypt.newProvider();
    } catch (LinkageError e) {
      LOG.info(
          "Using the JVM's own TLS, which is slower to start, since Conscrypt cannot be loaded: {}",
          e.toString());
      return null;
    }
  }
}
