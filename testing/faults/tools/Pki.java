import dev.leasehold.Leasehold;
import java.math.BigInteger;
import java.nio.file.*;
import java.security.*;
import java.time.*;
import java.util.*;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.*;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A certificate with its key, and a cluster with TLS for {@link Site}. */
record Pki(String name, KeyPair keys, String pem, Instant end) {
  static final long YEAR = 365 * 86_400L;

  /** With no signer, it signs itself. */
  static Pki issue(String name, Pki signer, boolean authority, long seconds) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(256);
    KeyPair keys = generator.generateKeyPair();
    Instant end = Instant.now().plusSeconds(seconds);
    byte[] der =
        new JcaX509v3CertificateBuilder(
                new X500Name("CN=" + (signer == null ? name : signer.name)),
                new BigInteger(120, new SecureRandom()),
                Date.from(Instant.now().minusSeconds(YEAR)),
                Date.from(end),
                new X500Name("CN=" + name),
                keys.getPublic())
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(authority))
            .build(
                new JcaContentSignerBuilder("SHA256withECDSA")
                    .build((signer == null ? keys : signer.keys).getPrivate()))
            .getEncoded();
    return new Pki(name, keys, block("CERTIFICATE", der), end);
  }

  private static String block(String label, byte[] der) {
    return "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
        .formatted(label, Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(der));
  }

  /** Writes tls.crt, tls.key and ca.crt. */
  Path save(Path folder, String intermediates, String authorities) throws Exception {
    Files.createDirectories(folder);
    Files.writeString(folder.resolve("tls.crt"), pem + intermediates);
    Files.writeString(
        folder.resolve("tls.key"), block("PRIVATE KEY", keys.getPrivate().getEncoded()));
    Files.writeString(folder.resolve("ca.crt"), authorities);
    return folder;
  }

  /** Starts servers whose TLS files are in the folder "tls" beside the cluster file. */
  static void up(Site site, int replicas) throws Exception {
    site.up(
        7400,
        replicas,
        1,
        "security=tls",
        "tls.certificate=tls/tls.crt",
        "tls.key=tls/tls.key",
        "tls.authority=tls/ca.crt");
  }

  /** Runs a command with the TLS files of another folder. */
  static Site.Ran cli(Site site, Path folder, String... words) throws Exception {
    Path file = folder.resolve("cluster.properties");
    Files.writeString(file, Files.readString(site.config).replace("=tls/", "="));
    List<String> all = new ArrayList<>(List.of(words));
    all.addAll(1, List.of("--config", file.toString()));
    return Site.finish(
        Site.java(Site.CP, "dev.leasehold.server.Main", all.toArray(String[]::new))
            .redirectErrorStream(true)
            .start());
  }

  static dev.leasehold.Security security(Path folder) {
    return dev.leasehold.Security.pem(
        folder.resolve("tls.crt"), folder.resolve("tls.key"), folder.resolve("ca.crt"));
  }

  static Leasehold member(Site site, Path folder) {
    return Leasehold.builder().coordinators(site.coordinators).security(security(folder)).start();
  }
}
