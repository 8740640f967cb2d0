import java.nio.file.*;

/**
 * ca.crt is the bundle that most authorities hand out: the root and its intermediates. One of those
 * expired a month ago. A process whose tls.crt holds that intermediate, after a certificate that it
 * signed, starts, is admitted and overwrites a key, while its own log says that "no connection
 * works" after that date. `openssl verify` refuses the same files.
 *
 * <p>Promise: SE5 (an expired intermediate stops the start), SE2.
 *
 * <p>Cause: PemFiles.upToAuthority cuts the chain at the first issuer in ca.crt, and neither
 * PemFiles nor the JDK looks at the dates of what is in that file.
 *
 * <p>In the control, ca.crt holds only the root.
 */
public class ExpiredIntermediateIsAdmitted {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          Pki root = Pki.issue("root", null, true, 10 * Pki.YEAR);
          Pki expired = Pki.issue("issuer 1", root, true, -30 * 86_400L);
          Pki current = Pki.issue("issuer 2", root, true, Pki.YEAR);
          String bundle = (Site.control ? "" : current.pem() + expired.pem()) + root.pem();
          Pki.issue("server", current, false, Pki.YEAR)
              .save(site.dir.resolve("tls"), current.pem(), bundle);
          Path former =
              Pki.issue("former service", expired, false, Pki.YEAR)
                  .save(site.dir.resolve("former"), expired.pem(), bundle);
          Site.say(
              Rig.sh(
                  "cd " + former + "; openssl verify -CAfile ca.crt -untrusted tls.crt tls.crt"));
          Pki.up(site, 1);
          site.must("put", "gold/ada", "500");
          Site.Ran put = Pki.cli(site, former, "put", "gold/ada", "stolen");
          return new Site.Verdict(
              site.must("get", "gold/ada").contains("stolen"),
              "a process with an expired intermediate refused",
              put.toString());
        });
  }
}
