package dev.leasehold.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Cell;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.NotAppliedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.UpdateFailedException;
import dev.leasehold.Watch;
import dev.leasehold.internal.log.Logs;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** What exceptions, the log and the counters say of a failure. */
class DiagnosisTest extends ClusterTest {
  private static final Command<Long, Void, Long> BUGGY =
      new Command<>("buggy", 1, Codecs.none(), Codecs.int64(), (cell, unused) -> buggyRule(cell));

  private static long buggyRule(Cell<Long> cell) {
    try {
      return deepInALibrary(30) + cell.get();
    } catch (ArithmeticException e) {
      throw new IllegalStateException("no price", e);
    }
  }

  private static long deepInALibrary(int depth) {
    return depth == 0 ? Math.floorDiv(1, depth) : deepInALibrary(depth - 1);
  }

  private static String logOf(Runnable action) {
    PrintStream before = System.err;
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      action.run();
      Logs.flush();
    } finally {
      System.setErr(before);
    }
    return log.toString(UTF_8);
  }

  @Test
  void aCommandThatThrewElsewhereShowsItsLinesToEveryTryAndIsLoggedOnce() {
    Game owner = Game.of(cluster.member(builder -> builder.register(BUGGY)));
    owner.banks().put("k", 1L);
    RequestId id = RequestId.of("order", Instant.now());

    String log =
        logOf(
            () -> {
              for (RequestId each : new RequestId[] {id, id, null, null}) {
                assertThatThrownBy(() -> b.banks().apply("k", BUGGY, null, each))
                    .isInstanceOf(UpdateFailedException.class)
                    .hasMessageEndingWith("IllegalStateException: no price")
                    .cause()
                    .hasStackTraceContaining("buggyRule(DiagnosisTest.java:")
                    .hasStackTraceContaining("Caused by: java.lang.ArithmeticException")
                    .hasStackTraceContaining("deepInALibrary");
              }
            });

    assertThat(log).containsOnlyOnce("'buggy' failed on bank/k").contains("buggyRule");
    assertThat(b.leasehold().stats().failed()).isEqualTo(4);
  }

  @Test
  void everyReadOfAValueThatCannotBeDecodedNamesItsKeyAndIsCounted() {
    cluster.member().table("bank", Codecs.raw()).put("odd", "three".getBytes(UTF_8));
    Table<Long> banks = b.banks();
    try (Watch<Long> watch = banks.watch("odd")) {
      List<ThrowingCallable> reads =
          List.of(
              () -> banks.get("odd"),
              () -> banks.getAll(List.of("odd")),
              () -> banks.async().get("odd").join(),
              () -> banks.scan("", null, 1).items().get(0).value(),
              watch::next,
              () -> {
                banks.prefer("odd");
                banks.get("odd");
              });

      for (ThrowingCallable read : reads) {
        assertThatThrownBy(read)
            .hasStackTraceContaining(
                CodecException.class.getName() + ": The value of bank/odd cannot be read");
      }
      assertThat(b.leasehold().stats().undecodable()).isEqualTo(reads.size());
    }
  }

  @Test
  void readsFromACopyAreCounted() {
    a.banks().put("price", 1L);
    a.banks().get("price");
    for (int i = 0; i < 100_000 && b.leasehold().stats().localReads() == 0; i++) {
      b.banks().get("price");
      a.banks().get("price");
    }

    assertThat(b.leasehold().stats().copyReads()).isOne();
    assertThat(a.leasehold().stats().copyReads()).isZero();
  }

  @Test
  void aStoreThatDoesNotAnswerIsLoggedOnce() {
    String log =
        logOf(
            () -> {
              try (var unused = cluster.loseRepliesTo(b.leasehold())) {
                assertThatThrownBy(
                        () ->
                            b.banks().withTimeout(Duration.ofSeconds(3)).getAll(List.of("x", "y")))
                    .isInstanceOf(NotAppliedException.class);
              }
            });

    assertThat(log).containsOnlyOnce("The store has left calls unanswered");
  }
}
