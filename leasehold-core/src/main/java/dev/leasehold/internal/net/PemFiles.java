package dev.leasehold.internal.net;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * Reads a TLS context from PEM files. What would fail in every handshake, where the cause is hard
 * to see, fails here with the file's name.
 */
final class PemFiles {
  /**
   * A block starts its line or follows another block, so one that is commented out is none. Blanks
   * and UTF-8's byte order mark may come first.
   */
  private static final Pattern BLOCK =
      Pattern.compile(
          "(?:^|\\G)(?:\\xEF\\xBB\\xBF)?\\h*-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END \\1-----",
          Pattern.DOTALL | Pattern.MULTILINE);

  /** An extended key usage that allows everything. */
  private static final String ANY_USAGE = "2.5.29.37.0";

  private static final String SERVER = "1.3.6.1.5.5.7.3.1";
  private static final String CLIENT = "1.3.6.1.5.5.7.3.2";

  private static final char[] NO_PASSWORD = {};

  private PemFiles() {}

  /**
   * A context, and when its certificate, an intermediate one or their authority expires.
   *
   * @param objection why a process with the same authorities would refuse this one, if it would
   */
  record Loaded(SSLContext context, Instant issued, Instant expiry, @Nullable String objection) {}

  /** {@code isForWeb} says that it only listens, for clients that show no certificate. */
  static Loaded load(Path certificate, Path key, Path authority, boolean isForWeb) {
    List<X509Certificate> chain = certificates(certificate);
    Authorities trusted = new Authorities(certificates(authority));
    X509Certificate own = chain.get(0);
    Instant now = Instant.now();
    List<X509Certificate> needed = upToAuthority(chain, trusted, now);
    checkUsable(needed, certificate, isForWeb);
    Instant expiry = expiry(needed, trusted);
    if (expiry.isBefore(now)) {
      throw new IllegalArgumentException(
          "The authority of %s, in %s, expired at %s".formatted(certificate, authority, expiry));
    }
    PrivateKey privateKey = privateKey(key, own, certificate);
    try {
      KeyStore identity = emptyStore();
      identity.setKeyEntry("own", privateKey, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
      KeyManagerFactory keys =
          KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
      keys.init(identity, NO_PASSWORD);
      Instant issued = own.getNotBefore().toInstant();
      if (isForWeb) {
        // Conscrypt would ignore the algorithms that the JVM has disabled.
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), new TrustManager[] {trusted}, null);
        return new Loaded(context, issued, expiry, null);
      }
      return new Loaded(
          trusted.newContext(keys.getKeyManagers(), own.getPublicKey()),
          issued,
          expiry,
          trusted.objection(chain, false));
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalArgumentException("Cannot use " + certificate + ": " + e.getMessage(), e);
    }
  }

  /** A file may go on past what a valid authority has signed, and nobody looks at the rest. */
  private static List<X509Certificate> upToAuthority(
      List<X509Certificate> chain, Authorities trusted, Instant now) {
    for (int i = 0; i < chain.size(); i++) {
      if (trusted.endOfSigner(chain.get(i)).filter(now::isBefore).isPresent()) {
        return chain.subList(0, i + 1);
      }
    }
    return chain;
  }

  private static Instant expiry(List<X509Certificate> chain, Authorities trusted) {
    Optional<Instant> authority = trusted.endOfSigner(chain.get(chain.size() - 1));
    return Stream.concat(
            chain.stream().map(each -> each.getNotAfter().toInstant()), authority.stream())
        .min(Comparator.naturalOrder())
        .orElseThrow();
  }

  /** It stays in memory. PKCS12 would stretch its empty password, for most of a second of CPU. */
  static KeyStore emptyStore() throws GeneralSecurityException, IOException {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    return store;
  }

  private static List<X509Certificate> certificates(Path file) {
    List<X509Certificate> found = new ArrayList<>();
    try {
      for (MatchResult block : blocks(file, "CERTIFICATE")) {
        found.add(
            (X509Certificate)
                CertificateFactory.getInstance("X.509")
                    .generateCertificate(new ByteArrayInputStream(contents(file, block))));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " holds a damaged certificate", e);
    }
    return found;
  }

  private static void checkUsable(List<X509Certificate> chain, Path file, boolean isForWeb) {
    try {
      for (X509Certificate certificate : chain) {
        certificate.checkValidity();
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " is not valid now: " + e.getMessage(), e);
    }
    if (!allows(chain.get(0), SERVER, file)) {
      throw new IllegalArgumentException(file + " must allow serverAuth");
    } else if (!isForWeb && !allows(chain.get(0), CLIENT, file)) {
      throw new IllegalArgumentException(
          file + " must allow both serverAuth and clientAuth, since a process dials and listens");
    }
  }

  static boolean allowsDialling(Path certificate) {
    return allows(certificates(certificate).get(0), CLIENT, certificate);
  }

  private static boolean allows(X509Certificate certificate, String usage, Path file) {
    try {
      List<String> usages = certificate.getExtendedKeyUsage();
      return usages == null || usages.contains(ANY_USAGE) || usages.contains(usage);
    } catch (CertificateException e) {
      throw new IllegalArgumentException(file + " holds a damaged certificate", e);
    }
  }

  private static PrivateKey privateKey(Path file, X509Certificate own, Path certificate) {
    MatchResult block = blocks(file, "PRIVATE KEY").get(0);
    if (!block.group(1).equals("PRIVATE KEY")) {
      throw new IllegalArgumentException(
          "%s holds an %s, and an unencrypted PKCS #8 one is needed: openssl pkey -in %s -out new.key"
              .formatted(file, block.group(1), file));
    }
    String mismatch = file + " is not the key of the first certificate in " + certificate;
    try {
      PrivateKey key =
          KeyFactory.getInstance(own.getPublicKey().getAlgorithm())
              .generatePrivate(new PKCS8EncodedKeySpec(contents(file, block)));
      if (!signsFor(key, own)) {
        throw new IllegalArgumentException(mismatch);
      }
      return key;
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(mismatch, e);
    }
  }

  private static boolean signsFor(PrivateKey key, X509Certificate own)
      throws GeneralSecurityException {
    Signature signature =
        Signature.getInstance(
            switch (key.getAlgorithm()) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> key.getAlgorithm();
            });
    signature.initSign(key);
    signature.update((byte) 1);
    byte[] signed = signature.sign();
    signature.initVerify(own.getPublicKey());
    signature.update((byte) 1);
    return signature.verify(signed);
  }

  /** Returns the blocks whose label ends in {@code kind}, of which there must be one at least. */
  private static List<MatchResult> blocks(Path file, String kind) {
    String text;
    try {
      text = Files.readString(file, StandardCharsets.ISO_8859_1);
    } catch (IOException e) {
      String why = e instanceof NoSuchFileException ? " does not exist" : " cannot be read: " + e;
      throw new IllegalArgumentException(file + why, e);
    }
    List<MatchResult> blocks =
        BLOCK.matcher(text).results().filter(block -> block.group(1).endsWith(kind)).toList();
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(
          file + " is not a PEM file in ASCII with a line -----BEGIN " + kind + "-----");
    }
    return blocks;
  }

  private static byte[] contents(Path file, MatchResult block) {
    try {
      return Base64.getDecoder().decode(block.group(2).replaceAll("\\s", ""));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + " holds a damaged " + block.group(1), e);
    }
  }
}
