package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.testkit.EmbeddedCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the code that a newcomer copies first, as the pages have it. */
class ManualTest {
  private static final String JAVA_BLOCK = "(?s)```java\n(.*?)```";

  /** Calls the methods of docs/retries.md, which take the place of the marker. */
  private static final String RETRIES =
      """
      import dev.leasehold.*;
      import dev.leasehold.testkit.*;
      import java.time.Instant;

      public class Retries {
        static final Command<Long, Long, Long> DEPOSIT =
            new Command<>("deposit", 1, Codecs.int64(), Codecs.int64(), (cell, amount) -> {
              if (cell.get() == null) throw new RefusedException("NO_PLAYER", "no such player");
              cell.set(cell.get() + amount);
              return cell.get();
            });

        THE_PAGE

        public static void main(String[] args) {
          try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
            Leasehold owner = cluster.member(builder -> builder.register(DEPOSIT, REDEEM));
            Leasehold caller = cluster.member(builder -> builder.register(DEPOSIT, REDEEM));
            Table<Long> owned = owner.table("gold", Codecs.int64());
            Table<Long> gold = caller.table("gold", Codecs.int64());
            owned.put("ada", 5L);
            owned.prefer("ada");
            gold.get("ada");

            Order order = new Order("order-1", Instant.now(), "ada", 10);
            try (Fault loss = cluster.loseRepliesTo(caller)) {
              System.out.println("> " + credit(gold, order));
            }
            System.out.println("> " + credit(owned, order));
            System.out.println("> " + credit(gold, new Order("order-2", Instant.now(), "bo", 1)));
            Instant tomorrow = Instant.now().plusSeconds(86_400);
            System.out.println("> " + credit(gold, new Order("order-3", tomorrow, "ada", 1)));

            Fault loss = cluster.loseRepliesTo(caller);
            caller.onCall((table, call, procedure, nanos, failure) -> {
              if (failure instanceof OutcomeUnknownException) {
                System.out.println("> unknown");
                loss.close();
              }
            });
            System.out.println("> " + deposit(gold, "ada", 100));

            for (String player : new String[] {"ada", "ada", "bo"}) {
              System.out.println("> " + redeem(owner, "purchase-1", player, 500));
            }
            System.out.println("> " + owner.table("gems", Codecs.int64()).get("ada"));
          }
        }
      }
      """;

  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(strings = {"README.md", "docs/first-service.md"})
  void theProgramPrintsWhatItsCommentsSayAtEachRun(String page) throws Exception {
    String program = groups(JAVA_BLOCK, read(page)).get(0);

    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      for (int run = 0; run < 2; run++) {
        assertThat(run(program.replace("127.0.0.1:7400", cluster.coordinators())).lines())
            .containsSubsequence(groups("// prints (.*)", program));
      }
    }
  }

  @Test
  void theFirstServiceMakesNoGoldOfANegativePrice() throws Exception {
    String program =
        groups(JAVA_BLOCK, read("docs/first-service.md"))
            .get(0)
            .replace("Offer(\"shield\", 50)", "Offer(\"shield\", -50)");

    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      assertThat(run(program.replace("127.0.0.1:7400", cluster.coordinators())).lines())
          .contains("BAD_PRICE");
    }
  }

  @Test
  void eachKindOfRetryTakesEffectOnce() throws Exception {
    String methods = String.join("\n", groups(JAVA_BLOCK, read("docs/retries.md")));

    assertThat(groups("(?m)^> (.*)", run(RETRIES.replace("THE_PAGE", methods))))
        .containsExactly(
            "send the same order again",
            "balance 15",
            "refused: NO_PLAYER",
            "refused: set your clock",
            "unknown",
            "115",
            "true",
            "true",
            "false",
            "500");
  }

  private String run(String program) throws IOException, InterruptedException {
    Path source = Files.writeString(folder.resolve("Program.java"), program);
    return Jvm.run(folder, "java", "-cp", System.getProperty("java.class.path"), source.toString());
  }

  private static String read(String page) throws IOException {
    return Files.readString(Path.of("..", page));
  }

  private static List<String> groups(String pattern, String text) {
    List<String> found =
        Pattern.compile(pattern).matcher(text).results().map(match -> match.group(1)).toList();
    assertThat(found).as("%s in %s", pattern, text).isNotEmpty();
    return found;
  }
}
