package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Procedure;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.Transfer;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TimersTest {
  private static final Duration HOUR = Duration.ofHours(1);

  private static final Command<String, String, Void> APPEND = command("append", TimersTest::append);

  /** Its argument is a timer's name, its hours from now, and the text that it is to append. */
  private static final Command<String, String, Void> SET =
      command(
          "set",
          (cell, words) -> {
            String[] word = words.split(" ", -1);
            Instant time = cell.now().plus(HOUR.multipliedBy(Long.parseLong(word[1])));
            cell.schedule(word[0], time, APPEND, word[2]);
          });

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold member = member(APPEND, SET);
  private final Table<String> notes = notes(member);

  @AfterEach
  void close() {
    cluster.close();
  }

  @Test
  void timersRunAtTheirTimesAndOnlyOnce() {
    notes.apply("ada", SET, "late 3 c");
    notes.apply("ada", SET, "soon 1 a");
    notes.apply("ada", SET, "later 2 b");

    cluster.awaitTimers();
    assertThat(notes.get("ada")).isNull();
    assertThat(cluster.advanceToNextTimer().name()).isEqualTo("soon");
    assertThat(notes.get("ada")).isEqualTo("a");
    cluster.advanceToNextTimer();
    cluster.advanceToNextTimer();

    assertThat(notes.get("ada")).isEqualTo("abc");
    assertThatThrownBy(cluster::advanceToNextTimer).hasMessageContaining("No timer");
  }

  @Test
  void aTimerIsReplacedOrCancelledByItsName() {
    notes.apply("ada", SET, "one 1 old");
    notes.apply("ada", SET, "one 2 new");
    notes.apply("ada", SET, "two 1 byCode");
    notes.apply("ada", SET, "three 1 byTool");
    notes.apply("ada", command("cancel", Cell::cancel), "two");
    notes.put("ada", ">");
    member.timers().cancel("notes", "ada", "three");

    passADay();

    assertThat(notes.get("ada")).isEqualTo(">new");
  }

  @Test
  void nothingIsSentToATableThatNobodyCanOpen() {
    Command<String, String, Void> give =
        command(
            "give",
            (cell, table) -> {
              cell.set("given");
              cell.send(table, "bo", APPEND, "sword");
            });
    for (String table : List.of("leasehold.changes/notes", "leasehold.events/sales")) {
      assertThatThrownBy(() -> notes.apply("ada", give, table))
          .isInstanceOf(UpdateFailedException.class)
          .hasMessageContaining("reserved for a feed");
    }
    assertThat(notes.get("ada")).isNull();
  }

  @Test
  void aProcedureThatRefusesChangesNoTimer() {
    notes.apply("ada", SET, "kept 1 kept");
    Command<String, String, Void> regrets =
        command(
            "regrets",
            (cell, text) -> {
              cell.cancel("kept");
              cell.schedule("new", cell.now(), APPEND, text);
              cell.send("notes", "bo", APPEND, text);
              throw new RefusedException("no");
            });

    assertThatThrownBy(() -> notes.apply("ada", regrets, "x")).isInstanceOf(RefusedException.class);

    passADay();
    assertThat(notes.getAll(List.of("ada", "bo"))).isEqualTo(Map.of("ada", "kept"));
  }

  @Test
  void aTimerOutlivesDeletionAndExpiryButNotErasure() {
    for (String key : List.of("deleted", "expired", "erased")) {
      notes.expiringAfter(HOUR).put(key, "old");
      notes.apply(key, SET, "t 2 new");
    }
    notes.delete("deleted");
    notes.erase("erased");

    passADay();

    assertThat(notes.getAll(List.of("deleted", "expired", "erased")))
        .isEqualTo(Map.of("deleted", "new", "expired", "new"));
  }

  @Test
  void oneCommandSendsToAThousandKeysAndEachAnswers() {
    Command<String, String, Void> pay =
        command(
            "pay",
            (cell, guild) -> {
              append(cell, cell.table() + "/" + cell.key());
              cell.send("notes", guild, APPEND, ".");
            });
    notes(member(pay));
    List<String> keys = IntStream.range(0, 1000).mapToObj(i -> "p" + i).toList();

    notes.apply(
        "guild",
        command(
            "payAll", (cell, none) -> keys.forEach(to -> cell.send("notes", to, pay, cell.key()))),
        "");

    runAll();
    assertThat(notes.getAll(keys))
        .hasSize(1000)
        .allSatisfy((key, value) -> assertThat(value).isEqualTo("notes/" + key));
    assertThat(notes.get("guild")).hasSize(1000);
  }

  @Test
  void codeThatRunsAtItsCallerSetsTimersOnOthersKeys() {
    for (String key : List.of("ada", "bo")) {
      notes.put(key, "");
      notes.prefer(key);
    }
    Leasehold caller = member();
    Transfer<String, String, String, Void> both =
        new Transfer<>(
            "both",
            1,
            Codecs.string(),
            Codecs.none(),
            (first, second, text) -> {
              first.schedule("t", first.now().plus(HOUR), APPEND, second.key());
              second.schedule("t", second.now().plus(HOUR), APPEND, first.key());
              return null;
            });

    caller.transact(both, notes(caller).key("ada"), notes(caller).key("bo"), "");
    passADay();
    notes(caller)
        .apply("ada", command("own", (cell, text) -> cell.send("notes", "bo", APPEND, text)), "!");
    runAll();

    assertThat(notes.getAll(List.of("ada", "bo"))).isEqualTo(Map.of("ada", "bo", "bo", "ada!"));
  }

  @Test
  void aTimerThatThrowsWaitsEverLongerAndHoldsUpNoOther() {
    Command<String, String, Void> fragile =
        command("fragile", (cell, text) -> cell.set(cell.get().substring(5)));
    notes(member(fragile)).apply("ada", scheduling(fragile), "");
    notes.apply("ada", SET, "healthy 0 ok");

    cluster.awaitTimers();
    assertThat(notes.get("ada")).isEqualTo("ok");
    Timers.Entry tried = cluster.advanceToNextTimer();
    while (!onlyTimer().problem().contains("IndexOutOfBounds")) {
      tried = cluster.advanceToNextTimer();
    }
    assertThat(onlyTimer().time()).isEqualTo(tried.time());
    assertThat(onlyTimer().nextTry())
        .isAfterOrEqualTo(tried.nextTry().plusSeconds(Math.min(300, 1L << tried.failures())));
    assertThat(member.timers().failing(null, 10).items()).hasSize(1);

    notes.put("ada", "long enough");
    runAll();
    assertThat(notes.get("ada")).isEqualTo("enough");
  }

  @Test
  void aTimerWaitsForAMemberThatHasItsVersion() {
    Command<String, String, Void> next =
        new Command<>("append", 2, Codecs.string(), Codecs.none(), APPEND.body());
    notes.apply("ada", scheduling(next), "x");

    cluster.awaitTimers();
    assertThat(onlyTimer().problem()).contains("registered version 2 of the command 'append'");
    assertThat(member.stats().timersFailed()).isPositive();

    notes(member(next));
    runAll();
    assertThat(notes.get("ada")).isEqualTo("x");
  }

  @Test
  void aRefusalEndsATimer() {
    notes.apply("ada", SET, "t 0 refuse");

    cluster.awaitTimers();

    assertThat(member.timers().of("notes", "ada", null, 10).items()).isEmpty();
    assertThat(notes.get("ada")).isNull();
  }

  @Test
  void theTimersOfADeadMemberRunAtAnother() {
    notes.put("ada", "");
    notes.prefer("ada");
    notes.apply("ada", SET, "t 1 x");
    Table<String> survivor = notes(member(APPEND));

    cluster.kill(member);
    cluster.advanceToNextTimer();
    while (survivor.get("ada").isEmpty()) {
      cluster.awaitTimers();
    }

    assertThat(survivor.get("ada")).isEqualTo("x");
  }

  @Test
  void inputPastALimitFailsTheWriteAndSetsNothing() {
    Map<String, Consumer<Cell<String>>> mistakes =
        Map.of(
            "must not be empty", cell -> cell.schedule("", cell.now(), APPEND, "x"),
            "no later than", cell -> cell.schedule("t", Instant.MAX, APPEND, "x"),
            "at most 65536 bytes", cell -> cell.send("notes", "bo", APPEND, "x".repeat(65_537)),
            "at most 10000 times",
                cell -> IntStream.range(0, 10_000).forEach(i -> cell.cancel("t")));

    mistakes.forEach(
        (message, mistake) -> {
          Command<String, String, Void> wrong =
              command(
                  "wrong",
                  (cell, text) -> {
                    cell.schedule("first", cell.now().plus(HOUR), APPEND, text);
                    mistake.accept(cell);
                  });
          assertThatThrownBy(() -> notes.apply("ada", wrong, "x"))
              .isInstanceOf(UpdateFailedException.class)
              .hasMessageContaining(message);
        });

    assertThat(member.timers().waiting(null, 10).items()).isEmpty();
    assertThatIllegalArgumentException().isThrownBy(() -> member.timers().waiting("ada", 10));
  }

  private void passADay() {
    cluster.advanceTime(Duration.ofDays(1));
    runAll();
  }

  /** A try fails if the member with its command is so new that the coordinator has yet to know. */
  private void runAll() {
    do {
      cluster.awaitTimers();
    } while (!member.timers().failing(null, 1).items().isEmpty());
    cluster.awaitTimers();
  }

  private Timers.Entry onlyTimer() {
    List<Timers.Entry> timers = member.timers().of("notes", "ada", null, 10).items();
    assertThat(timers).hasSize(1);
    return timers.get(0);
  }

  private Leasehold member(Procedure<?, ?>... registered) {
    return cluster.member(builder -> builder.register(registered).timeout(Duration.ofSeconds(30)));
  }

  private static Table<String> notes(Leasehold member) {
    return member.table("notes", Codecs.string());
  }

  private static void append(Cell<String> cell, String text) {
    if (text.equals("refuse")) {
      throw new RefusedException("as asked");
    }
    cell.set(Objects.requireNonNullElse(cell.get(), "") + text);
  }

  private static Command<String, String, Void> scheduling(Command<String, String, Void> command) {
    return command("scheduling", (cell, text) -> cell.schedule("t", cell.now(), command, text));
  }

  private static Command<String, String, Void> command(
      String name, BiConsumer<Cell<String>, String> body) {
    return new Command<>(
        name,
        1,
        Codecs.string(),
        Codecs.none(),
        (cell, argument) -> {
          body.accept(cell, argument);
          return null;
        });
  }
}
