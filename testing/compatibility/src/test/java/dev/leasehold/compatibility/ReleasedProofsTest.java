package dev.leasehold.compatibility;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.leasehold.AlreadyAppliedException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.RequestIdReusedException;
import dev.leasehold.Stored;
import dev.leasehold.processes.Commands;
import dev.leasehold.processes.Releases;
import dev.leasehold.testkit.EmbeddedCluster;
import java.io.File;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.StringJoiner;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** Release 0.9.0 and this build judge each other's receipts, where their proofs differ. */
class ReleasedProofsTest {
  static final class Voucher {
    @JsonIgnore private String code;

    @Stored(Stored.As.GETTER)
    public String getSealed() {
      return code == null ? null : UUID.randomUUID() + code;
    }

    public void setSealed(String text) {
      code = text == null ? null : text.substring(36);
    }
  }

  record Gift(String note) {
    private static int longest;

    Gift {
      note = note == null ? null : note.substring(0, Math.min(note.length(), longest));
    }
  }

  /** It also runs on the release's jars. */
  static final class Shop {
    private Shop() {}

    /** Each call is an id's name, and a voucher's code or the length that a gift's note keeps. */
    static String make(Leasehold member, Instant time, String calls) {
      StringJoiner outcomes = new StringJoiner(" ", "[", "]");
      for (String call : calls.split(" ", -1)) {
        String[] parts = call.split("=", -1);
        RequestId id = RequestId.of(parts[0], time);
        if (parts[1].matches("\\d+")) {
          Gift.longest = Integer.parseInt(parts[1]);
          outcomes.add(count(member, Gift.class, new Gift("Happy birthday"), id));
        } else {
          Voucher voucher = new Voucher();
          voucher.code = parts[1];
          outcomes.add(count(member, Voucher.class, voucher, id));
        }
      }
      return outcomes.toString();
    }

    private static <A> String count(Leasehold member, Class<A> type, A argument, RequestId id) {
      Command<Long, A, Long> count =
          new Command<>(
              type.getSimpleName(),
              1,
              Codecs.json(type),
              Codecs.int64(),
              (runs, unused) -> {
                runs.set(runs.get() == null ? 1 : runs.get() + 1);
                return runs.get();
              });
      try {
        return "" + member.table("runs", Codecs.int64()).apply("all", count, argument, id);
      } catch (AlreadyAppliedException e) {
        return "applied";
      } catch (RequestIdReusedException e) {
        return "reused";
      }
    }

    public static void main(String[] args) {
      try (Leasehold member = Leasehold.builder().coordinators(args[0]).start()) {
        System.out.println(make(member, Instant.parse(args[1]), args[2]));
      }
    }
  }

  private final Instant time = Instant.now();

  @Test
  void neitherGivesAWrongAnswerByTheOthersReceipt() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      assertThat(released(cluster, "a=SPRING b=5")).contains("[1 2]");
      Leasehold member = cluster.member();
      assertThat(Shop.make(member, time, "a=SPRING a=AUTUMN b=5 b=9"))
          .isEqualTo("[1 reused 2 applied]");
      assertThat(Shop.make(member, time, "c=SPRING d=5 c=SPRING c=AUTUMN d=5 d=9"))
          .isEqualTo("[3 4 3 reused 4 applied]");
      assertThat(released(cluster, "c=SPRING d=5 d=9 e=5")).contains("[3 4 applied 5]");
    }
  }

  private String released(EmbeddedCluster cluster, String calls) throws Exception {
    Path tests = Path.of(Shop.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    return Commands.run(
        Commands.java(
            tests + File.pathSeparator + Releases.classPath("0.9.0"),
            List.of(),
            Shop.class,
            List.of(cluster.coordinators(), time.toString(), calls)));
  }
}
