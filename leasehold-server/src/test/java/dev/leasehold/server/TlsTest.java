package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.sun.management.ThreadMXBean;
import dev.leasehold.Security;
import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Probe;
import dev.leasehold.internal.shard.ShardMessages;
import dev.leasehold.internal.shard.ShardMessages.KeyRead;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Mutual TLS between nodes, with what the certs command makes. */
@Timeout(120)
class TlsTest {
  @TempDir Path folder;
  private Path ours;
  private Path theirs;

  @BeforeEach
  void makeCertificates() {
    ours = folder.resolve("ours");
    theirs = folder.resolve("theirs");
    assertThat(certs(ours)).isZero();
    assertThat(certs(theirs)).isZero();
  }

  private static int certs(Path out) {
    return Main.commandLine().execute("certs", "--out", out.toString());
  }

  private static Security pem(Path identity, Path trust) {
    return Security.pem(
        identity.resolve("tls.crt"), identity.resolve("tls.key"), trust.resolve("ca.crt"));
  }

  /** Sends one message, and returns "delivered" or the reason that the caller was given. */
  static String call(Security caller, Security listener) {
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (Node server = node(listener, outcome);
        Node client = node(caller, outcome)) {
      client.env().execute(() -> client.env().send(server.env().self(), new Probe(1)));
      return outcome.join();
    }
  }

  static Node node(Security security, CompletableFuture<String> outcome) {
    Node node =
        Node.bind(
            new NodeSettings("tls", Envelopes.reader(ShardMessages.READER))
                .listen(new Address("127.0.0.1", 0))
                .clusterId("one")
                .security(security));
    node.start(
        new Actor() {
          @Override
          public void receive(Address from, Message message) {
            outcome.complete(
                message instanceof KeyRead read
                    ? "delivered " + Arrays.hashCode(read.reading().row().value())
                    : "delivered");
          }

          @Override
          public void disconnected(Address peer) {
            outcome.complete("failed: " + node.lastProblem().orElseThrow());
          }

          @Override
          public long endTurn() {
            return Long.MAX_VALUE;
          }
        });
    return node;
  }

  @Test
  void aSmallMessageLeavesLessGarbageThanAWholeRecord() {
    int messages = 2000;
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (Node server = node(pem(ours, ours), outcome);
        Node client = node(pem(ours, ours), outcome)) {
      ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
      LongSupplier sendOne =
          () ->
              CompletableFuture.supplyAsync(
                      () -> {
                        client.env().send(server.env().self(), new Probe(1));
                        return threads.getCurrentThreadAllocatedBytes();
                      },
                      client.env())
                  .join();
      var unused = sendOne.getAsLong();
      assertThat(outcome.join()).isEqualTo("delivered");
      long[] allocated = LongStream.generate(sendOne).limit(messages).toArray();
      assertThat((allocated[messages - 1] - allocated[0]) / messages).isLessThan(8192);
    }
  }

  /** It takes many reads of the socket, most of which end in the middle of a record. */
  @Test
  void aLargeMessageArrivesWhole() {
    byte[] value = new byte[4 << 20];
    new SplittableRandom(1).nextBytes(value);
    Message sent = new KeyRead(new Store.Reading(new Row(1, 0, new byte[0], value), 0));
    CompletableFuture<String> outcome = new CompletableFuture<>();
    try (Node server = node(pem(ours, ours), outcome);
        Node client = node(pem(ours, ours), outcome)) {
      client.env().execute(() -> client.env().send(server.env().self(), sent));
      assertThat(outcome.join()).isEqualTo("delivered " + Arrays.hashCode(value));
    }
  }

  @Test
  void processesOfOneAuthorityTalk() {
    assertThat(call(pem(ours, ours), pem(ours, ours))).isEqualTo("delivered");
  }

  /** Most dials are crossed, and one of each pair is given up before its handshake has ended. */
  @Test
  void aFleetThatDialsAllAtOnceLosesNoMessage() {
    Security security = pem(ours, ours);
    List<CompletableFuture<String>> outcomes =
        Stream.generate(CompletableFuture<String>::new).limit(40).toList();
    List<Node> nodes = outcomes.stream().map(outcome -> node(security, outcome)).toList();
    try {
      for (int i = 0; i < nodes.size(); i++) {
        Env from = nodes.get(i).env();
        Address to = nodes.get(i ^ 1).env().self();
        from.execute(() -> from.send(to, new Probe(1)));
      }
      assertThat(outcomes).allMatch(outcome -> outcome.join().equals("delivered"));
    } finally {
      nodes.forEach(Node::close);
    }
  }

  @Test
  void aCallerOfAnotherAuthorityIsTurnedAway() {
    assertThat(call(pem(theirs, ours), pem(ours, ours))).startsWith("failed");
  }

  @Test
  void aListenerOfAnotherAuthorityIsNotTrusted() {
    assertThat(call(pem(ours, ours), pem(theirs, ours))).contains("failed", "PKIX");
  }

  @Test
  void aCallerWithNoCertificateIsTurnedAway() throws Exception {
    KeyStore authorities = KeyStore.getInstance("PKCS12");
    authorities.load(null, null);
    try (InputStream in = Files.newInputStream(ours.resolve("ca.crt"))) {
      authorities.setCertificateEntry(
          "ours", CertificateFactory.getInstance("X.509").generateCertificate(in));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(authorities);
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(null, trust.getTrustManagers(), null);
    assertThat(call(Security.of(anonymous), pem(ours, ours))).startsWith("failed");
  }

  @Test
  void mixingTlsAndPlaintextNamesTheCauseAtTheCaller() {
    assertThat(call(Security.loopbackOnly(), pem(ours, ours))).contains("failed", "TLS");
    assertThat(call(pem(ours, ours), Security.loopbackOnly())).contains("this process uses TLS");
  }

  @Test
  void renewedFilesAreTakenUpButHalfRenewedOnesAreNot() throws Exception {
    Security original = Security.of(pem(ours, ours).sslContext().orElseThrow());
    Security renewing = pem(ours, ours);
    SSLContext before = renewing.sslContext().orElseThrow();
    assertThat(renewing.certificateExpiry().orElseThrow())
        .isCloseTo(Instant.now().plus(Duration.ofDays(365)), within(1, ChronoUnit.HOURS));

    Files.write(ours.resolve("tls.crt"), Files.readAllBytes(theirs.resolve("tls.crt")));
    Thread.sleep(1100);
    assertThat(call(renewing, original)).isEqualTo("delivered");
    for (String name : List.of("tls.key", "ca.crt")) {
      Files.write(ours.resolve(name), Files.readAllBytes(theirs.resolve(name)));
    }
    while (renewing.sslContext().orElseThrow().equals(before)) {
      Thread.sleep(20);
    }

    assertThat(call(renewing, pem(theirs, theirs))).isEqualTo("delivered");
    assertThat(call(pem(theirs, theirs), renewing)).isEqualTo("delivered");
    assertThat(call(original, renewing)).startsWith("failed");
  }

  @Test
  void aRenewalThatNobodyWouldAcceptIsPassedOver() throws Exception {
    TestCertificate root = TestCertificate.of("root", null, 365);
    Files.writeString(ours.resolve("ca.crt"), root.pem());
    // What follows a certificate that the authority has signed is not needed.
    TestCertificate.of("process", root, 90).writeTo(ours, TestCertificate.of("old", null, -1));
    Security member = Security.of(pem(ours, ours).sslContext().orElseThrow());
    Security renewing = pem(ours, ours);

    TestCertificate expired = TestCertificate.of("middle", root, -1);
    TestCertificate.of("process", expired, 90).writeTo(ours, expired);
    Thread.sleep(1100);
    assertThat(call(member, renewing)).isEqualTo("delivered");
    assertThatThrownBy(() -> pem(ours, ours)).hasMessageContainingAll("tls.crt", "not valid now");

    TestCertificate.of("process", TestCertificate.of("missing", root, 90), 90).writeTo(ours);
    Thread.sleep(1100);
    assertThat(call(member, renewing)).isEqualTo("delivered");
  }

  @Test
  void aConnectedPeerIsDroppedWithItsAuthority() throws Exception {
    String ourAuthority = Files.readString(ours.resolve("ca.crt"));
    String both = ourAuthority + Files.readString(theirs.resolve("ca.crt"));
    Files.writeString(ours.resolve("ca.crt"), both);
    Files.writeString(theirs.resolve("ca.crt"), both);
    CompletableFuture<String> heard = new CompletableFuture<>();
    CompletableFuture<String> strangers = new CompletableFuture<>();
    Security trusting = pem(ours, ours);
    try (Node server = node(trusting, heard);
        Node stranger = node(pem(theirs, theirs), strangers);
        Node friend = node(pem(ours, ours), new CompletableFuture<>())) {
      stranger.env().execute(() -> stranger.env().send(server.env().self(), new Probe(1)));
      assertThat(heard.join()).isEqualTo("delivered");

      SSLContext before = trusting.sslContext().orElseThrow();
      Files.writeString(folder.resolve("next.crt"), ourAuthority);
      Files.move(
          folder.resolve("next.crt"), ours.resolve("ca.crt"), StandardCopyOption.ATOMIC_MOVE);
      while (trusting.sslContext().orElseThrow().equals(before)) {
        Thread.sleep(20);
      }
      // A connection has the server look at its files, which it otherwise does once a minute.
      friend.env().execute(() -> friend.env().send(server.env().self(), new Probe(2)));

      assertThat(strangers.get(100, TimeUnit.SECONDS)).startsWith("failed");
      // The turn that closed the connection notes the cause afterwards.
      CompletableFuture.runAsync(() -> {}, server.env()).join();
      assertThat(server.lastProblem().orElseThrow()).contains("no longer trusted");
    }
  }

  @Test
  void certsOverwritesNothing() throws IOException {
    String key = Files.readString(ours.resolve("tls.key"));
    assertThat(certs(ours)).isOne();
    assertThat(ours.resolve("tls.key")).hasContent(key);
  }

  @Test
  void oneFileSavedOnWindowsMayHoldTheKeyAndTheCertificate() throws IOException {
    String both =
        Files.readString(ours.resolve("tls.key")) + Files.readString(ours.resolve("tls.crt"));
    Path file =
        Files.writeString(folder.resolve("both.pem"), "\uFEFF" + both.replace("\n", "\r\n"));
    assertThat(call(Security.pem(file, file, ours.resolve("ca.crt")), pem(ours, ours)))
        .isEqualTo("delivered");
  }

  @Test
  void aFileThatCannotWorkIsNamedWithTheCause() throws IOException {
    Path certificate = ours.resolve("tls.crt");
    Path key = ours.resolve("tls.key");
    Path authority = ours.resolve("ca.crt");
    Path encrypted =
        Files.writeString(
            folder.resolve("locked.key"),
            Files.readString(key).replace("PRIVATE", "ENCRYPTED PRIVATE"));

    assertThatThrownBy(() -> Security.pem(key, certificate, authority))
        .hasMessageContainingAll("tls.key", "BEGIN CERTIFICATE");
    assertThatThrownBy(() -> Security.pem(certificate, theirs.resolve("tls.key"), authority))
        .hasMessageContaining("is not the key of");
    assertThatThrownBy(() -> Security.pem(certificate, encrypted, authority))
        .hasMessageContainingAll("ENCRYPTED", "openssl pkey");
    assertThatThrownBy(() -> Security.pem(certificate, key, folder.resolve("none.crt")))
        .hasMessageContaining("none.crt does not exist");
  }
}
