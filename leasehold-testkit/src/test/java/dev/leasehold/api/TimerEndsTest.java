package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is left of a timer whose command refuses, or that is cancelled from outside. */
class TimerEndsTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final AtomicInteger refusals = new AtomicInteger();

  private final Command<String, String, Void> deliver =
      new Command<>(
          "deliver",
          3,
          Codecs.string(),
          Codecs.none(),
          (bag, item) -> {
            if (bag.get() == null) {
              refusals.incrementAndGet();
              throw new RefusedException("NO_PLAYER", "There is no such player");
            }
            bag.set(bag.get() + " " + item);
            return null;
          });

  private final Command<String, String, Void> mail =
      new Command<>(
          "mail",
          1,
          Codecs.string(),
          Codecs.none(),
          (bag, item) -> {
            bag.send("bag", "bo", deliver, item);
            return null;
          });

  private final Command<String, String, Void> craft =
      new Command<>(
          "craft",
          1,
          Codecs.string(),
          Codecs.none(),
          (bag, item) -> {
            bag.set("ore");
            bag.schedule("forge", bag.now().plus(DAY), deliver, item);
            return null;
          });

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final Leasehold runner =
      cluster.member(builder -> builder.register(deliver, mail, craft));
  private final Table<String> bags = runner.table("bag", Codecs.string());

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  /** A timer's command runs at its key's owner, or at its runner if the owner lacks it. */
  private void letBoBeOwnedBy(String owner) {
    Leasehold member =
        switch (owner) {
          case "runner" -> runner;
          case "peer" -> cluster.member(builder -> builder.register(deliver));
          default -> cluster.member();
        };
    member.table("bag", Codecs.string()).prefer("bo");
  }

  private Timers.Entry refusedMail() {
    bags.apply("ada", mail, "sword");
    while (timersOfBo().stream().noneMatch(Timers.Entry::hasRefused)) {
      cluster.awaitTimers();
      assertThat(timersOfBo()).as("the sword is somewhere").isNotEmpty();
    }
    return timersOfBo().get(0);
  }

  private List<Timers.Entry> timersOfBo() {
    return runner.timers().of("bag", "bo", null, 10).items();
  }

  @ParameterizedTest
  @ValueSource(strings = {"runner", "peer", "stranger"})
  void aSentCommandThatRefusesStaysListedAndNeverRunsAgain(String owner) {
    letBoBeOwnedBy(owner);

    Timers.Entry kept = refusedMail();

    assertThat(kept.command()).isEqualTo("deliver");
    assertThat(kept.version()).isEqualTo(3);
    assertThat(kept.argument()).asString(UTF_8).isEqualTo("sword");
    assertThat(kept.sender()).isEqualTo("bag/ada");
    assertThat(kept.problem()).isEqualTo("There is no such player");
    assertThat(runner.timers().failing(null, 10).items())
        .extracting(Timers.Entry::name)
        .containsExactly(kept.name());

    bags.put("bo", "hat");
    cluster.advanceTime(Duration.ofDays(3650));
    bags.apply("ada", mail, "ring");
    while (timersOfBo().size() > 1) {
      cluster.awaitTimers();
    }
    assertThat(bags.get("bo")).isEqualTo("hat ring");
    assertThat(timersOfBo()).extracting(Timers.Entry::name).containsExactly(kept.name());
  }

  @Test
  void itIsCountedAndGoesWhenItIsCancelledOrItsKeyIsErased() {
    String name = refusedMail().name();
    while (runner.stats().timersRun() == 0 || runner.stats().timersRefused() == 0) {
      Thread.onSpinWait();
    }
    assertThat(runner.stats().timersRefused()).isOne();
    runner.timers().cancel("bag", "bo", name);
    assertThat(timersOfBo()).isEmpty();

    refusedMail();
    bags.erase("bo");
    assertThat(timersOfBo()).isEmpty();
    assertThat(refusals).hasValue(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"refused", "cancelled"})
  void aRestoreSaysThatItWouldNotBringBackATimer(String ending) {
    History<String> history = bags.history();
    history.keepFor(Duration.ofDays(30));
    bags.changes().keepFor(Duration.ofDays(30));
    bags.apply("bo", craft, "sword");
    bags.delete("bo");
    History.State<String> crafting = history.list("bo", null, 1).entries().get(0).before();

    if (ending.equals("cancelled")) {
      runner.timers().cancel("bag", "bo", "forge");
    }
    while (!timersOfBo().isEmpty()) {
      cluster.advanceToNextTimer();
    }

    History.Listing<String> past = history.list("bo", null, 10);
    assertThatIllegalStateException()
        .isThrownBy(() -> history.restore("bo", crafting, past.version(), null))
        .withMessageContaining("leasehold.timer-" + ending);
    assertThat(past.entries()).hasSize(3);
    History.Entry<String> end = past.entries().get(0);
    assertThat(end.argument()).asString(UTF_8).isEqualTo("forge");
    assertThat(end.before().value()).isNull();
    assertThat(end.after().value()).isNull();
    List<Feed.Change<String>> changes = new ArrayList<>();
    bags.changes().forEach(changes::add);
    assertThat(changes)
        .extracting(Feed.Change::order)
        .containsExactlyInAnyOrderElementsOf(
            past.entries().stream().map(History.Entry::id).toList());
  }
}
