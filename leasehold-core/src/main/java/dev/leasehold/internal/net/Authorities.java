package dev.leasehold.internal.net;

import java.io.IOException;
import java.net.Socket;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PublicKey;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.stream.Stream;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509ExtendedTrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Whom a TLS context that was read from files trusts. The JDK ignores the dates of a certificate
 * that it is told to trust, so it is told only of those that are valid at the time.
 */
final class Authorities extends X509ExtendedTrustManager {
  private static final Map<SSLContext, Authorities> BY_CONTEXT =
      Collections.synchronizedMap(new WeakHashMap<>());

  /** So the JDK names the key exchange of TLS 1.3. */
  private static final String ANY_EXCHANGE = "UNKNOWN";

  /** A certificate of the file, and when it or the authority above it in that file expires. */
  private record Listed(X509Certificate certificate, Instant end) {
    boolean isValidAt(Instant time) {
      return !time.isBefore(certificate.getNotBefore().toInstant()) && !time.isAfter(end);
    }
  }

  private record Trust(List<X509Certificate> valid, X509ExtendedTrustManager manager) {}

  private final List<Listed> listed;
  private volatile @Nullable Trust trust;

  Authorities(List<X509Certificate> file) {
    listed = file.stream().map(each -> new Listed(each, end(each, file))).toList();
  }

  /** Returns null for a context of the application's own. */
  static @Nullable Authorities of(SSLContext context) {
    return BY_CONTEXT.get(context);
  }

  SSLContext newContext(KeyManager[] keys, PublicKey own) throws GeneralSecurityException {
    SSLContext context = TlsProvider.newContext(own);
    context.init(keys, new TrustManager[] {this}, null);
    BY_CONTEXT.put(context, this);
    return context;
  }

  private static Instant end(X509Certificate certificate, List<X509Certificate> file) {
    Instant own = certificate.getNotAfter().toInstant();
    if (hasSigned(certificate, certificate)) {
      return own;
    }
    List<X509Certificate> others = file.stream().filter(each -> !each.equals(certificate)).toList();
    return others.stream()
        .filter(each -> hasSigned(each, certificate))
        .map(signer -> end(signer, others))
        .max(Comparator.naturalOrder())
        .filter(own::isAfter)
        .orElse(own);
  }

  /** An authority and its successor often have one name, so names alone do not tell. */
  private static boolean hasSigned(X509Certificate signer, X509Certificate certificate) {
    if (!signer.getSubjectX500Principal().equals(certificate.getIssuerX500Principal())) {
      return false;
    }
    try {
      certificate.verify(signer.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Returns when the authority that has signed a certificate ends, if one of these has. */
  Optional<Instant> endOfSigner(X509Certificate certificate) {
    return listed.stream()
        .filter(each -> hasSigned(each.certificate, certificate))
        .map(Listed::end)
        .max(Comparator.naturalOrder());
  }

  /** Returns the first end, from {@code now} on, among these certificates and the authorities. */
  Instant nextEnd(List<X509Certificate> chain, Instant now) {
    return Stream.concat(
            chain.stream().map(each -> each.getNotAfter().toInstant()),
            listed.stream().map(Listed::end))
        .filter(end -> end.toEpochMilli() >= now.toEpochMilli())
        .min(Comparator.naturalOrder())
        .orElse(Instant.MAX);
  }

  /** Returns why a handshake with these certificates would fail now, or null if it would not. */
  @Nullable String objection(List<X509Certificate> chain, boolean ofListener) {
    X509Certificate[] shown = chain.toArray(X509Certificate[]::new);
    try {
      if (ofListener) {
        checkServerTrusted(shown, ANY_EXCHANGE);
      } else {
        checkClientTrusted(shown, shown[0].getPublicKey().getAlgorithm());
      }
      return null;
    } catch (CertificateException e) {
      return Sockets.describe(e);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    manager().checkClientTrusted(chain, kind);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind) throws CertificateException {
    manager().checkServerTrusted(chain, asTheJdkNames(kind));
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
      throws CertificateException {
    manager().checkClientTrusted(chain, kind, engine);
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String kind, Socket socket)
      throws CertificateException {
    manager().checkClientTrusted(chain, kind, socket);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind, SSLEngine engine)
      throws CertificateException {
    manager().checkServerTrusted(chain, asTheJdkNames(kind), engine);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String kind, Socket socket)
      throws CertificateException {
    manager().checkServerTrusted(chain, asTheJdkNames(kind), socket);
  }

  private static String asTheJdkNames(String exchange) {
    return exchange.equals("GENERIC") ? ANY_EXCHANGE : exchange;
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return listed.stream().map(Listed::certificate).toArray(X509Certificate[]::new);
  }

  private X509ExtendedTrustManager manager() throws CertificateException {
    Instant now = Instant.now();
    List<X509Certificate> valid =
        listed.stream().filter(each -> each.isValidAt(now)).map(Listed::certificate).toList();
    if (valid.isEmpty()) {
      throw new CertificateException("none of the trusted authorities is valid now");
    }
    Trust known = trust;
    if (known == null || !known.valid.equals(valid)) {
      known = new Trust(valid, managerOf(valid));
      trust = known;
    }
    return known.manager;
  }

  private static X509ExtendedTrustManager managerOf(List<X509Certificate> authorities)
      throws CertificateException {
    try {
      KeyStore store = PemFiles.emptyStore();
      for (X509Certificate each : authorities) {
        store.setCertificateEntry("authority" + store.size(), each);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(store);
      return (X509ExtendedTrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException | IOException e) {
      throw new CertificateException(e);
    }
  }
}
