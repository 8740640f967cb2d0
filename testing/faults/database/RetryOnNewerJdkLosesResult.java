import dev.leasehold.*;
import java.nio.file.*;
import java.time.*;
import java.util.*;

/**
 * One build runs on JDK 17 and, in the deploy that upgrades it, on JDK 19 or later. A hit on a raid
 * boss, whose argument has a float of 123,456,792, is applied through the first and retried under
 * its id through the second. It throws AlreadyAppliedException, and gets no result.
 *
 * <p>Promise: P6. A call counts as the retry if its classes and fields "have the same names and
 * values" (the Javadoc of RequestId).
 *
 * <p>Cause: JDK 19 changed how many digits of a large float or double are printed. The digest of
 * the argument's state is meant to outlast such a change of the JSON, but Digest.of takes a
 * scalar's toString too.
 *
 * <p>In the control the retry runs on the first JDK. The newer one is NEWER_JAVA, or else is looked
 * for beside this one.
 */
public class RetryOnNewerJdkLosesResult {
  record Hit(String player, float damage) {}

  static final Command<Long, Hit, Long> STRIKE =
      new Command<>(
          "strike",
          1,
          Codecs.json(Hit.class),
          Codecs.int64(),
          (boss, hit) -> {
            boss.set((boss.get() == null ? 0 : boss.get()) + (long) hit.damage());
            return boss.get();
          });

  public static class Instance {
    public static void main(String[] args) {
      try (Leasehold member = Site.member(STRIKE)) {
        Hit hit = new Hit("ada", 123_456_792f);
        System.out.println(
            member
                .table("boss", Codecs.int64())
                .apply("dragon", STRIKE, hit, RequestId.parse(args[0])));
      } catch (RequestIdReusedException | AlreadyAppliedException e) {
        System.out.println(e);
      }
    }
  }

  static String newerJava() throws Exception {
    if (System.getenv("NEWER_JAVA") != null) return System.getenv("NEWER_JAVA");
    for (Path home : Files.list(Path.of(System.getProperty("java.home")).getParent()).toList()) {
      Path release = home.resolve("release");
      if (Files.exists(release)
          && Files.readString(release).matches("(?s).*JAVA_VERSION=\"(19|[2-9]\\d).*"))
        return home + "/bin/java";
    }
    throw new IllegalStateException("set NEWER_JAVA to the java of JDK 19 or later");
  }

  static String strike(String java, RequestId id) throws Exception {
    String said = Site.must(java + " -cp " + Rig.CP + " '" + Instance.class.getName() + "' " + id);
    return said.lines()
        .filter(line -> line.matches("\\d+|dev.leasehold.*"))
        .findFirst()
        .orElseThrow();
  }

  public static void main(String[] args) {
    boolean control = List.of(args).contains("control");
    Site.run(
        () -> {
          if (Runtime.version().feature() > 18)
            throw new IllegalStateException("run this on JDK 17");
          String second = control ? Rig.JAVA : newerJava();
          new Rig(1, 1, 120).up();
          RequestId id = RequestId.of("hit-1", Instant.now());
          String first = strike(Rig.JAVA, id), retry = strike(second, id);
          Rig.say("expected the retry to get " + first + "; got " + retry);
          return !retry.equals(first);
        });
  }
}
