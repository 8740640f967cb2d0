import java.io.*;
import java.net.*;
import java.nio.file.*;
import java.time.*;
import javax.net.ssl.*;

/**
 * A process reaches the cluster through a proxy that does its TLS, and that resumes sessions, as
 * most do. The proxy's certificate expires. The servers still complete its handshakes, since a
 * resumed one shows no certificate, and serve each connection until their next sweep, up to a
 * second later. That is enough for a new `put` to join and overwrite a key.
 *
 * <p>Promise: SE2, SE7.
 *
 * <p>Cause: PemFiles.load leaves resumption on, and Link.readHello admits the peer with no call of
 * requireTrust, which only LinkTable's sweep makes.
 *
 * <p>In the control, the proxy forgets its sessions once the certificate has expired.
 */
public class ExpiredCertificateResumesSession {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          Pki authority = Pki.issue("authority", null, true, Pki.YEAR);
          Pki.issue("server", authority, false, Pki.YEAR)
              .save(site.dir.resolve("tls"), "", authority.pem());
          Pki.up(site, 1);
          Pki brief = Pki.issue("proxy", authority, false, 12);
          SSLContext tls =
              Pki.security(brief.save(site.dir.resolve("proxy"), "", authority.pem()))
                  .sslContext()
                  .orElseThrow();
          Hosts.sh("nft 'add table ip t; add chain ip t out { type nat hook output priority 0; }'");
          for (int port : new int[] {7400, 7401, 7500}) {
            proxy(tls, port);
            Hosts.sh(
                "nft add rule ip t out meta skgid 4000 tcp dport %d redirect to %d"
                    .formatted(port, port + 1000));
          }
          Site plain = new Site();
          Files.writeString(
              plain.config, Files.readString(site.config).replaceAll("(?m)^(tls|security).*", ""));
          Site.Ran early = put(plain, "500");
          Site.need(early.exit() == 0, early);
          Rig.sleep(Duration.between(Instant.now(), brief.end()).toMillis() + 4000);
          if (Site.control) tls.getClientSessionContext().setSessionTimeout(1);
          Site.Ran late = put(plain, "too late");
          return new Site.Verdict(
              site.must("get", "gold/ada").contains("too late"),
              "no write with an expired certificate",
              late.toString());
        });
  }

  static Site.Ran put(Site plain, String value) throws Exception {
    return Site.finish(
        Hosts.on(Hosts.group(4000), null, plain.command("put", "gold/ada", value)).start());
  }

  interface Work {
    void run() throws IOException;
  }

  static void beside(Work work) {
    new Thread(
            () -> {
              try {
                work.run();
              } catch (IOException closed) {
                // The other direction ends too.
              }
            })
        .start();
  }

  static void proxy(SSLContext tls, int port) throws IOException {
    ServerSocket door = new ServerSocket(port + 1000, 50, InetAddress.getLoopbackAddress());
    beside(
        () -> {
          while (true) {
            Socket caller = door.accept();
            Socket server = tls.getSocketFactory().createSocket("127.0.0.1", port);
            beside(() -> copy(caller, server));
            beside(() -> copy(server, caller));
          }
        });
  }

  static void copy(Socket from, Socket to) throws IOException {
    try (from;
        to) {
      to.setTcpNoDelay(true);
      from.getInputStream().transferTo(to.getOutputStream());
    }
  }
}
