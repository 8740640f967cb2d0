package dev.leasehold.server;

import static dev.leasehold.server.TlsTest.call;
import static dev.leasehold.server.TlsTest.node;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Security;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.rpc.Probe;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.SecureRandom;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLContextSpi;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLServerSocketFactory;
import javax.net.ssl.SSLSessionContext;
import javax.net.ssl.SSLSocketFactory;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which certificates of the authorities' file count, and until when. */
@Timeout(120)
@Tag("long")
class TlsTrustTest {
  /** Long enough for a few handshakes on a busy machine. */
  private static final Duration SHORT_LIFE = Duration.ofSeconds(10);

  @TempDir Path folder;

  private Security pem(String authorities, TestCertificate own, TestCertificate... further)
      throws IOException {
    Path files = Files.createTempDirectory(folder, "tls");
    own.writeTo(files, further);
    Path trusted = Files.writeString(files.resolve("ca.crt"), authorities);
    return Security.pem(files.resolve("tls.crt"), files.resolve("tls.key"), trusted);
  }

  private static TestCertificate signedBy(TestCertificate signer) throws Exception {
    return TestCertificate.of("process", signer, 90);
  }

  private static TestCertificate signedBy(TestCertificate signer, int bits) throws Exception {
    Instant end = Instant.now().plus(Duration.ofDays(90));
    return TestCertificate.of("process", TestCertificate.keysOnCurve(bits), signer, end);
  }

  @Test
  void anAuthorityThatIsCommentedOutIsNotTrusted() throws Exception {
    TestCertificate old = TestCertificate.of("old", null, 365);
    TestCertificate root = TestCertificate.of("root", null, 365);
    Security former = pem(old.pem() + root.pem(), signedBy(old));
    for (String comment : List.of("#", "# ", "  # ", "// ", ";")) {
      Security server = pem(old.pem().replaceAll("(?m)^", comment) + root.pem(), signedBy(root));
      assertThat(call(former, server)).startsWith("failed");
      assertThat(call(server, server)).isEqualTo("delivered");
    }
    assertThatThrownBy(() -> pem(old.pem().replaceAll("(?m)^(?!-)", "# "), signedBy(old)))
        .hasMessageContaining("ca.crt holds a damaged");
  }

  @Test
  void authoritiesMayBeIndentedOrJoinedWithNoLineBreak() throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    String other = TestCertificate.of("other", null, 365).pem();
    for (String file :
        List.of(
            "# Ours\n" + root.pem().indent(4),
            other.strip() + root.pem(),
            other + "\uFEFF" + root.pem(),
            (other + root.pem()).replaceAll("\\R", " "))) {
      Security security = pem(file, signedBy(root));
      assertThat(call(security, security)).isEqualTo("delivered");
    }
  }

  @Test
  void anExpiredAuthorityStopsTheStart() throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    TestCertificate expired = TestCertificate.of("middle", root, -1);
    TestCertificate below = TestCertificate.of("below", expired, 365);
    TestCertificate namesake = TestCertificate.of("middle", root, 365);
    String bundle = root.pem() + expired.pem() + below.pem() + namesake.pem();

    assertThatThrownBy(() -> pem(bundle, signedBy(expired), expired))
        .hasMessageContainingAll("tls.crt", "not valid now");
    for (TestCertificate signer : List.of(expired, below)) {
      assertThatThrownBy(() -> pem(bundle, signedBy(signer)))
          .hasMessageContainingAll("ca.crt", "expired");
    }
    Security sound = pem(bundle, signedBy(namesake));
    assertThat(call(sound, sound)).isEqualTo("delivered");
  }

  @Test
  void anExpiredAuthorityAdmitsNobodyUntilItIsRenewed() throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    TestCertificate expired = TestCertificate.of("middle", root, -1);
    TestCertificate renewed =
        TestCertificate.of("middle", expired.keys(), root, Instant.now().plusSeconds(3600));
    String stale = root.pem() + expired.pem();
    Security peer = pem(stale + renewed.pem(), signedBy(expired), expired);

    assertThat(call(peer, pem(stale, signedBy(root)))).startsWith("failed");
    assertThat(call(pem(stale, signedBy(root)), peer)).startsWith("failed");
    assertThat(call(peer, pem(stale + renewed.pem(), signedBy(root)))).isEqualTo("delivered");
  }

  @Test
  void authoritiesMayHaveSignedEachOther() throws Exception {
    TestCertificate first = TestCertificate.of("first", null, 365);
    TestCertificate second = TestCertificate.of("second", first, 365);
    TestCertificate crossed =
        TestCertificate.of("first", first.keys(), second, Instant.now().plusSeconds(3600));
    Security security = pem(second.pem() + crossed.pem(), signedBy(second));
    assertThat(call(security, security)).isEqualTo("delivered");
  }

  @Test
  void aConnectionEndsWithItsListedCertificateOrAuthority() throws Exception {
    TestCertificate own = TestCertificate.of("server", null, 365);
    Instant end = Instant.now().plus(SHORT_LIFE);
    TestCertificate listed = TestCertificate.of("process", null, end);
    TestCertificate authority = TestCertificate.of("root", null, end);
    String all = own.pem() + listed.pem() + authority.pem();
    Security trusting = pem(all, own);
    List<Security> peers = List.of(pem(all, listed), pem(all, signedBy(authority)));
    CompletableFuture<String> first = new CompletableFuture<>();
    CompletableFuture<String> second = new CompletableFuture<>();
    try (Node server = node(trusting, new CompletableFuture<>());
        Node one = node(peers.get(0), first);
        Node other = node(peers.get(1), second)) {
      for (Node peer : List.of(one, other)) {
        peer.env().execute(() -> peer.env().send(server.env().self(), new Probe(1)));
      }
      assertThat(peers).allMatch(peer -> call(peer, trusting).equals("delivered"));

      assertThat(first.get(60, TimeUnit.SECONDS)).startsWith("failed");
      assertThat(second.get(30, TimeUnit.SECONDS)).startsWith("failed");
      assertThat(peers).allMatch(peer -> call(peer, trusting).startsWith("failed"));
    }
  }

  @Test
  void theNativeLibraryIsUsedAndTalksWithTheJdks() throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    TestCertificate other = TestCertificate.of("other", null, 365);
    Security quick = pem(root.pem(), signedBy(root));
    Security jdks = ofTheJdk(root, signedBy(root));
    Security stranger = ofTheJdk(root, signedBy(other));

    assertThat(quick.sslContext().orElseThrow().getProvider().getName()).isEqualTo("Conscrypt");
    assertThat(java.security.Security.getProvider("Conscrypt")).isNull();
    assertThat(List.of(call(quick, jdks), call(jdks, quick), call(jdks, jdks)))
        .containsOnly("delivered");
    assertThat(List.of(call(stranger, quick), call(quick, stranger)))
        .allMatch(outcome -> outcome.startsWith("failed"));
  }

  private static Security ofTheJdk(TestCertificate root, TestCertificate own) throws Exception {
    KeyStore store = KeyStore.getInstance("JKS");
    store.load(null, null);
    store.setKeyEntry("own", own.keys().getPrivate(), new char[0], new Certificate[] {parse(own)});
    store.setCertificateEntry("root", parse(root));
    KeyManagerFactory keys = KeyManagerFactory.getInstance("SunX509");
    keys.init(store, new char[0]);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS", "SunJSSE");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return Security.of(context);
  }

  private static Certificate parse(TestCertificate certificate) throws Exception {
    byte[] text = certificate.pem().getBytes(StandardCharsets.US_ASCII);
    return CertificateFactory.getInstance("X.509")
        .generateCertificate(new ByteArrayInputStream(text));
  }

  @Test
  void aRenewalWithAKeyThatPeersWouldRefuseIsPassedOver() throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    Security peer = pem(root.pem(), signedBy(root));
    signedBy(root).writeTo(folder);
    Path trusted = Files.writeString(folder.resolve("ca.crt"), root.pem());
    Security renewing = Security.pem(folder.resolve("tls.crt"), folder.resolve("tls.key"), trusted);

    signedBy(root, 521).writeTo(folder);

    assertThat(call(renewing, peer)).isEqualTo("delivered");
  }

  /** The larger curve gets the JDK's TLS, and the smaller one Conscrypt. */
  @ParameterizedTest
  @ValueSource(ints = {256, 521})
  void aResumedSessionDoesNotOutliveItsCertificates(int bits) throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    Security files = pem(root.pem(), signedBy(root, bits));
    Security ownContext = resuming(pem(root.pem(), signedBy(root, bits)));
    Instant end = Instant.now().plus(SHORT_LIFE);
    TestCertificate brief =
        TestCertificate.of("process", TestCertificate.keysOnCurve(bits), root, end);
    TestCertificate middle = TestCertificate.of("middle", root, end);
    record Pair(Security caller, Security listener) {}
    List<Pair> pairs =
        List.of(
            new Pair(resuming(pem(root.pem(), brief)), files),
            new Pair(resuming(pem(root.pem(), signedBy(middle, bits), middle)), files),
            new Pair(resuming(pem(root.pem(), brief)), ownContext),
            new Pair(resuming(pem(root.pem(), signedBy(middle, bits), middle)), ownContext));
    Security sound = resuming(pem(root.pem(), signedBy(root, bits)));
    assertThat(call(sound, ownContext)).isEqualTo("delivered");
    Security visitor = resuming(pem(root.pem(), signedBy(middle, bits), middle));
    fetchTicket(visitor, ownContext);
    assertThat(pairs).map(pair -> call(pair.caller, pair.listener)).containsOnly("delivered");

    while (!Instant.now().isAfter(end.plusMillis(1))) {
      Thread.sleep(50);
    }
    assertThat(pairs)
        .map(pair -> call(pair.caller, pair.listener))
        .allMatch(outcome -> outcome.startsWith("failed"));
    assertThat(call(visitor, ownContext)).startsWith("failed");
    assertThat(call(sound, ownContext)).isEqualTo("delivered");
  }

  /** Shakes hands with another server of the application, which has the same context. */
  private static void fetchTicket(Security caller, Security listener) throws IOException {
    SSLEngine client = caller.sslContext().orElseThrow().createSSLEngine();
    SSLEngine server = listener.sslContext().orElseThrow().createSSLEngine();
    client.setUseClientMode(true);
    server.setUseClientMode(false);
    server.setNeedClientAuth(true);
    ByteBuffer up = ByteBuffer.allocate(1 << 16);
    ByteBuffer down = ByteBuffer.allocate(1 << 16);
    for (int round = 0; round < 20; round++) {
      step(client, down, up);
      step(server, up, down);
    }
    assertThat(server.getSession().getPeerCertificates()).isNotEmpty();
  }

  private static void step(SSLEngine engine, ByteBuffer in, ByteBuffer out) throws IOException {
    engine.wrap(ByteBuffer.allocate(0), out);
    engine.unwrap(in.flip(), ByteBuffer.allocate(1 << 16));
    in.compact();
    for (Runnable task; (task = engine.getDelegatedTask()) != null; ) {
      task.run();
    }
  }

  /** An engine resumes a session only if it is told its peer's name. */
  private static Security resuming(Security security) {
    SSLContext inner = security.sslContext().orElseThrow();
    SSLContextSpi naming =
        new SSLContextSpi() {
          @Override
          protected SSLEngine engineCreateSSLEngine() {
            return engineCreateSSLEngine("peer", 1);
          }

          @Override
          protected SSLEngine engineCreateSSLEngine(String host, int port) {
            return inner.createSSLEngine(host, port);
          }

          @Override
          protected void engineInit(KeyManager[] keys, TrustManager[] trust, SecureRandom random) {}

          @Override
          protected SSLSocketFactory engineGetSocketFactory() {
            return inner.getSocketFactory();
          }

          @Override
          protected SSLServerSocketFactory engineGetServerSocketFactory() {
            return inner.getServerSocketFactory();
          }

          @Override
          protected SSLSessionContext engineGetServerSessionContext() {
            return inner.getServerSessionContext();
          }

          @Override
          protected SSLSessionContext engineGetClientSessionContext() {
            return inner.getClientSessionContext();
          }
        };
    return Security.of(new SSLContext(naming, inner.getProvider(), inner.getProtocol()) {});
  }
}
