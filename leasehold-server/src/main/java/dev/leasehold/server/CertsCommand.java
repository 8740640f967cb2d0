package dev.leasehold.server;

import java.io.IOException;
import java.io.Writer;
import java.math.BigInteger;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.concurrent.Callable;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** Makes a trial's certificates. The authority's key is never written, so it cannot leak. */
@CommandLine.Command(
    name = "certs",
    description = "Makes an authority, and one certificate that all processes of a trial share.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class CertsCommand implements Callable<Integer> {
  private static final X500Name AUTHORITY = new X500Name("CN=Leasehold trial authority");
  private static final X500Name PROCESS = new X500Name("CN=Leasehold trial process");
  private static final Duration LIFE = Duration.ofDays(365);
  private static final Duration CLOCK_SKEW = Duration.ofDays(1);

  @Option(
      names = "--out",
      required = true,
      paramLabel = "FOLDER",
      description = "Where to write tls.crt, tls.key and ca.crt.")
  Path out;

  @Override
  public Integer call() throws IOException, GeneralSecurityException, OperatorCreationException {
    Path certificate = out.resolve("tls.crt");
    Path key = out.resolve("tls.key");
    Path authority = out.resolve("ca.crt");
    for (Path file : List.of(certificate, key, authority)) {
      if (Files.exists(file)) {
        throw new FileAlreadyExistsException(file.toString());
      }
    }
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair signer = generator.generateKeyPair();
    KeyPair process = generator.generateKeyPair();
    Files.createDirectories(out);
    if (FileSystems.getDefault().supportedFileAttributeViews().contains("posix")) {
      Files.createFile(
          key, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    write(key, "PRIVATE KEY", process.getPrivate().getEncoded());
    write(certificate, "CERTIFICATE", sign(PROCESS, process, signer));
    write(authority, "CERTIFICATE", sign(AUTHORITY, signer, signer));
    System.out.printf(
        "Wrote %s, %s and %s, valid for %d days%n", certificate, key, authority, LIFE.toDays());
    return 0;
  }

  private static byte[] sign(X500Name subject, KeyPair keys, KeyPair signer)
      throws IOException, OperatorCreationException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            AUTHORITY,
            new BigInteger(120, new SecureRandom()),
            Date.from(now.minus(CLOCK_SKEW)),
            Date.from(now.plus(LIFE)),
            subject,
            keys.getPublic())
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(keys == signer))
        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer.getPrivate()))
        .getEncoded();
  }

  private static void write(Path file, String label, byte[] contents) throws IOException {
    try (Writer text = Files.newBufferedWriter(file);
        PemWriter pem = new PemWriter(text)) {
      pem.writeObject(new PemObject(label, contents));
    }
  }
}
