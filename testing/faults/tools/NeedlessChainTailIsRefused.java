import java.nio.file.*;
import java.util.*;

/**
 * ca.crt lists the company's issuing authority. tls.crt is the full chain, up to an old root that
 * has signed itself with an algorithm that the JDK disables (here MD5). Nothing rests on that
 * signature, and 0.9.1 works with these files. This build starts with them, and fails every
 * handshake.
 *
 * <p>Promise: SE4, U1; PemFiles, "nobody looks at the rest".
 *
 * <p>Cause: Authorities is a plain X509TrustManager, so the JDK wraps it, and the wrapper checks
 * the algorithms of all certificates that were shown. It does not wrap an X509ExtendedTrustManager.
 *
 * <p>The control leaves the root out of tls.crt. With "0.9.1" all is of that release.
 */
public class NeedlessChainTailIsRefused {
  static final String MAKE =
      """
      mkdir %s/tls && cd %1$s/tls && exec 2>log && new='openssl req -x509 -nodes -newkey rsa:2048'
      $new -subj /CN=root -md5 -keyout root.key -out root.crt
      $new -subj /CN=issuing -CA root.crt -CAkey root.key -keyout ca.key -out ca.crt
      $new -subj /CN=server -CA ca.crt -CAkey ca.key -keyout tls.key -out tls.crt
      cat ca.crt %s >>tls.crt
      """;

  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          Site site = new Site();
          if (List.of(args).contains("0.9.1")) site.jars = System.getenv("JARS_0_9_1");
          Hosts.sh(MAKE.formatted(site.dir, Site.control ? "" : "root.crt"));
          site.must("init", "--coordinators", Site.at(7400), "--shard", Site.at(7500));
          Files.writeString(
              site.config,
              Files.readString(site.config).replaceAll("(?m)^security=.*$", "")
                  + "\nsecurity=tls\ntls.certificate=tls/tls.crt\ntls.key=tls/tls.key"
                  + "\ntls.authority=tls/ca.crt\n");
          site.start(7400, 7500);
          site.ready(12, 7400, 7500);
          Site.Ran put = site.cli("put", "gold/ada", "500");
          return new Site.Verdict(put.exit() != 0, "a put", put.toString());
        });
  }
}
