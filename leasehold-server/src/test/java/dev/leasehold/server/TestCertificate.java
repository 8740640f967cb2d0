package dev.leasehold.server;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate with its key. One whose name is not "process" is an authority. */
record TestCertificate(X500Name name, KeyPair keys, String pem) {
  /** Makes one that ends in so many days, and that signs itself if it has no signer. */
  static TestCertificate of(String name, TestCertificate signer, int days) throws Exception {
    return of(name, signer, Instant.now().plus(Duration.ofDays(days)));
  }

  static TestCertificate of(String name, TestCertificate signer, Instant end) throws Exception {
    return of(name, keysOnCurve(256), signer, end);
  }

  static KeyPair keysOnCurve(int bits) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(bits);
    return generator.generateKeyPair();
  }

  static TestCertificate of(String name, KeyPair keys, TestCertificate signer, Instant end)
      throws Exception {
    X500Name subject = new X500Name("CN=" + name);
    byte[] encoded =
        new JcaX509v3CertificateBuilder(
                signer == null ? subject : signer.name,
                BigInteger.ONE,
                Date.from(Instant.now().minus(Duration.ofDays(30))),
                Date.from(end),
                subject,
                keys.getPublic())
            .addExtension(
                Extension.basicConstraints, true, new BasicConstraints(!name.equals("process")))
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build((signer == null ? keys : signer.keys).getPrivate()))
            .getEncoded();
    return new TestCertificate(subject, keys, block("CERTIFICATE", encoded));
  }

  /** Writes tls.key, and tls.crt with the further certificates. */
  void writeTo(Path folder, TestCertificate... further) throws IOException {
    StringBuilder chain = new StringBuilder(pem);
    for (TestCertificate each : further) {
      chain.append(each.pem);
    }
    Files.writeString(folder.resolve("tls.crt"), chain);
    Files.writeString(
        folder.resolve("tls.key"), block("PRIVATE KEY", keys.getPrivate().getEncoded()));
  }

  private static String block(String label, byte[] contents) {
    return "-----BEGIN %s-----\n%s\n-----END %s-----\n"
        .formatted(label, Base64.getMimeEncoder().encodeToString(contents), label);
  }
}
