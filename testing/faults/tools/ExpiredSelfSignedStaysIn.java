import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;

/**
 * Each service has a self-signed certificate, and ca.crt lists them. A member's certificate expires
 * while it runs. Its connections stay open, and after a restart of both servers it is admitted
 * again and goes on writing.
 *
 * <p>Promise: SE7 (a connection closes when its peer's certificate expires), SE2.
 *
 * <p>Cause: Authorities.objection leaves the dates to the JDK, which does not look at those of a
 * certificate that is itself trusted. Link.requireTrust then passes over a date that is past.
 *
 * <p>In the control, an authority signs the member's certificate.
 */
public class ExpiredSelfSignedStaysIn {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          Pki server = Pki.issue("server", null, true, Pki.YEAR);
          Pki game = Pki.issue("game", Site.control ? server : null, false, 20);
          String trusted = server.pem() + (Site.control ? "" : game.pem());
          server.save(site.dir.resolve("tls"), "", trusted);
          Path files = game.save(site.dir.resolve("game"), "", trusted);
          Pki.up(site, 1);
          Table<String> gold = Pki.member(site, files).table("gold", Codecs.string());
          gold.put("ada", "in time");
          Rig.sleep(Math.max(0, Duration.between(Instant.now(), game.end()).toMillis() + 5000));
          boolean open = writes(gold, "open connection");
          site.stop(7400, 7500);
          site.start(7400, 7500);
          Site.need(site.ready(60, 7400, 7500), "servers ready");
          boolean again = writes(gold.withTimeout(Duration.ofSeconds(8)), "new connection");
          return new Site.Verdict(
              open || again,
              "no write after the certificate's end",
              "a write on an open connection: %s, and on a new one: %s".formatted(open, again));
        });
  }

  static boolean writes(Table<String> table, String value) {
    try {
      table.put("ada", value);
      return true;
    } catch (LeaseholdException e) {
      return false;
    }
  }
}
