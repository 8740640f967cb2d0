package dev.leasehold.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Security;
import java.io.File;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A server whose TLS comes from PEM files. */
@Timeout(120)
class HttpsTest {
  private static final String SOUND = "TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256";

  @AutoClose final Game game = new Game();
  @TempDir Path folder;
  private SSLContext trusting;

  /** Makes a certificate that has signed itself. */
  private Security files(String usages) throws Exception {
    Path file = folder.resolve("keys.p12");
    List<String> keytool =
        new ArrayList<>(
            List.of(System.getProperty("java.home") + "/bin/keytool", "-keystore", "" + file));
    String options =
        "-genkeypair -keyalg RSA -alias own -storepass secret -dname CN=test -ext eku=";
    keytool.addAll(List.of((options + usages).split(" ")));
    assertThat(new ProcessBuilder(keytool).start().waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(file.toFile(), "secret".toCharArray());
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    trusting = SSLContext.getInstance("TLS");
    trusting.init(null, trust.getTrustManagers(), null);
    Path certificate = pem("CERTIFICATE", store.getCertificate("own").getEncoded());
    Path key = pem("PRIVATE KEY", store.getKey("own", "secret".toCharArray()).getEncoded());
    return Security.pem(certificate, key, certificate);
  }

  private Path pem(String kind, byte[] bytes) throws IOException {
    return Files.writeString(
        folder.resolve(kind),
        "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
            .formatted(kind, Base64.getMimeEncoder().encodeToString(bytes)));
  }

  private Client serve(Security security) {
    return game.serve(game.member, http -> http.security(security).start());
  }

  /** Makes a request on a connection of its own, which the server closes. */
  private String read(Client client, String cipher) throws IOException {
    try (SSLSocket socket =
        (SSLSocket)
            trusting
                .getSocketFactory()
                .createSocket(InetAddress.getLoopbackAddress(), client.port())) {
      socket.setEnabledCipherSuites(new String[] {cipher});
      String request = "GET /v1/tables/gold/keys/a HTTP/1.0\r\nAuthorization: Bearer %s\r\n\r\n";
      socket
          .getOutputStream()
          .write(request.formatted(client.secret()).getBytes(StandardCharsets.UTF_8));
      return new String(socket.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  @Test
  void aWebServersCertificateServesHttpAndNoCluster() throws Exception {
    Security web = files("serverAuth");
    assertThat(read(serve(web), SOUND)).contains("404");
    assertThat(web.certificateExpiry()).isPresent();
    assertThatThrownBy(() -> game.cluster.member(builder -> builder.security(web)))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("clientAuth");
  }

  @Test
  void onlySoundCiphersAreOffered() throws Exception {
    Client client = serve(files("serverAuth,clientAuth"));
    assertThat(read(client, "TLS_AES_128_GCM_SHA256")).contains("404");
    assertThat(read(client, SOUND)).contains("404");
    for (String weak :
        List.of("TLS_RSA_WITH_AES_128_GCM_SHA256", "TLS_ECDHE_RSA_WITH_AES_128_CBC_SHA")) {
      assertThatThrownBy(() -> read(client, weak)).isInstanceOf(IOException.class);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void aClosedConnectionKeepsNoFile() throws Exception {
    Security files = files("serverAuth,clientAuth");
    // An application's own context may be Conscrypt's, as a cluster's is.
    for (Security each : List.of(files, Security.of(files.sslContext().orElseThrow()))) {
      Client client = serve(each);
      read(client, SOUND);
      int before = openFiles();
      for (int i = 0; i < 50; i++) {
        read(client, SOUND);
      }
      assertThat(openFiles()).isLessThan(before + 50);
    }
  }

  private static int openFiles() {
    return new File("/proc/self/fd").list().length;
  }
}
