import java.nio.file.*;

/**
 * The last step of changing the authority is to drop the old one from ca.crt. The operator puts "#
 * " before each of its lines, and `openssl verify` confirms that it no longer counts. The servers,
 * even newly started ones, still trust it: a process with a certificate of the dropped authority
 * overwrites a key.
 *
 * <p>Promise: SE2, SE7.
 *
 * <p>Cause: PemFiles.BLOCK is not tied to the start of a line, and the MIME decoder skips each "#".
 *
 * <p>The control deletes those lines.
 */
public class CommentedOutAuthorityStillAdmits {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          Pki old = Pki.issue("old authority", null, true, Pki.YEAR);
          Pki fresh = Pki.issue("new authority", null, true, Pki.YEAR);
          String dropped = Site.control ? "" : old.pem().replaceAll("(?m)^", "# ");
          Path tls =
              Pki.issue("server", fresh, false, Pki.YEAR)
                  .save(site.dir.resolve("tls"), "", dropped + fresh.pem());
          Path former =
              Pki.issue("former service", old, false, Pki.YEAR)
                  .save(site.dir.resolve("former"), "", old.pem() + fresh.pem());
          Site.say(Rig.sh("openssl verify -CAfile %s/ca.crt %s/tls.crt".formatted(tls, former)));
          Pki.up(site, 1);
          site.must("put", "gold/ada", "500");
          Site.Ran put = Pki.cli(site, former, "put", "gold/ada", "stolen");
          return new Site.Verdict(
              site.must("get", "gold/ada").contains("stolen"),
              "a certificate of the dropped authority refused",
              put.toString());
        });
  }
}
