package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Timers whose command never returns for their argument. */
@Tag("long")
class HungTimersTest {
  private static final int HUNG = 4;
  private static final long HANGS = -1;
  private static final long THROWS = -2;

  private final EmbeddedCluster cluster = EmbeddedCluster.start();
  private final CompletableFuture<Void> mended = new CompletableFuture<>();
  private final AtomicInteger threadsTaken = new AtomicInteger();

  private final Command<Long, Long, Void> add =
      new Command<>(
          "add",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, amount) -> {
            if (amount == HANGS) {
              threadsTaken.incrementAndGet();
              mended.join();
            } else if (amount == THROWS) {
              throw new IllegalStateException("The courier does not return");
            }
            cell.set(cell.get() == null ? amount : cell.get() + amount);
            return null;
          });

  private final Command<Long, Long, Void> start =
      new Command<>(
          "start",
          1,
          Codecs.int64(),
          Codecs.none(),
          (cell, amount) -> {
            cell.schedule("add" + amount, cell.now(), add, amount);
            return null;
          });

  @AfterEach
  void close() {
    mended.complete(null);
    cluster.close();
  }

  @Test
  void theyLeaveThreadsForTheirCommandsOtherTimersAndRunOnceWhenMended() {
    Leasehold first = member();
    for (int i = 0; i < HUNG; i++) {
      gold(first).apply("bad" + i, start, HANGS);
    }
    while (failing(first).stream().filter(HungTimersTest::isKnownToHang).count() < HUNG) {
      tryAllAgain();
      assertThat(threadsTaken).hasValueLessThanOrEqualTo(HUNG);
    }
    runSoundTimer(first, "ada");
    assertThat(first.isLive()).isTrue();

    first.close();
    threadsTaken.set(0);
    Leasehold second = member();
    tryAllAgain();
    runSoundTimer(second, "bad0");
    assertThat(threadsTaken).hasValueLessThanOrEqualTo(2);
    assertThat(failing(second)).hasSize(HUNG).allMatch(HungTimersTest::isKnownToHang);

    mended.complete(null);
    while (!failing(second).isEmpty()) {
      tryAllAgain();
    }
    assertThat(gold(second).update("bad0", coins -> coins)).isZero();
    assertThat(gold(second).update("bad1", coins -> coins)).isEqualTo(HANGS);
  }

  @Test
  void aMarkOutlastsATryThatFindsNoMember() {
    Leasehold first = member();
    gold(first).apply("bad", start, HANGS);
    while (failing(first).stream().noneMatch(HungTimersTest::isKnownToHang)) {
      tryAllAgain();
    }
    first.close();
    Leasehold starting = cluster.member(builder -> builder.register(add));
    while (!failing(starting).get(0).problem().contains("No member has")) {
      tryAllAgain();
    }
    gold(starting);
    while (failing(starting).get(0).problem().contains("No member has")) {
      tryAllAgain();
    }
    assertThat(failing(starting)).singleElement().matches(HungTimersTest::isKnownToHang);
  }

  @Test
  void oneThatThrowsKeepsItsErrorWhateverThatSays() {
    Leasehold member = member();
    gold(member).apply("bad", start, THROWS);
    cluster.awaitTimers();
    assertThat(failing(member).get(0).problem()).endsWith("The courier does not return");
  }

  private void runSoundTimer(Leasehold member, String key) {
    gold(member).apply(key, start, 1L);
    cluster.awaitTimers();
    while (failing(member).size() > HUNG) {
      tryAllAgain();
    }
    assertThat(gold(member).update(key, coins -> coins)).isEqualTo(1);
  }

  private void tryAllAgain() {
    cluster.advanceTime(Duration.ofMinutes(5));
    cluster.awaitTimers();
  }

  private Leasehold member() {
    Leasehold member =
        cluster.member(builder -> builder.register(add, start).timeout(Duration.ofSeconds(30)));
    gold(member);
    return member;
  }

  private static boolean isKnownToHang(Timers.Entry timer) {
    return timer.problem().equals("Its command does not return");
  }

  private static List<Timers.Entry> failing(Leasehold member) {
    return member.timers().failing(null, 100).items();
  }

  private static Table<Long> gold(Leasehold member) {
    return member.table("gold", Codecs.int64());
  }
}
