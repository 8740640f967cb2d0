package dev.leasehold.internal.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.slf4j.Logger;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LogsTest {
  @Test
  void aBlockedLogHoldsNobodyUpAndEveryLineIsWrittenOrCounted() throws Exception {
    CompletableFuture<Void> read = new CompletableFuture<>();
    ByteArrayOutputStream written =
        new ByteArrayOutputStream() {
          @Override
          public void flush() {
            read.join();
          }
        };
    int lines = LogQueue.MOST_CHARACTERS / 100;
    Logger log = Logs.of(LogsTest.class);
    PrintStream before = System.err;
    System.setErr(new PrintStream(written, true, UTF_8));
    long dropped = -Logs.dropped();
    try {
      for (int i = 0; i < lines; i++) {
        log.warn("line {} of {}", i, "{}");
      }
      dropped += Logs.dropped();
      read.complete(null);
      while (!written.toString(UTF_8).contains("lines were dropped")) {
        Logs.flush();
      }
    } finally {
      System.setErr(before);
    }
    List<String> kept = written.toString(UTF_8).lines().filter(l -> l.endsWith(" of {}")).toList();
    assertThat(dropped).isPositive().isEqualTo(lines - kept.size());
    assertThat(kept).last().asString().contains("WARN", "line " + (kept.size() - 1));
  }

  @Test
  void aLogThatThrowsCostsOnlyThatLine() {
    LogQueue queue = new LogQueue(lost -> {});
    CompletableFuture<Void> next = new CompletableFuture<>();
    queue.add(
        1,
        () -> {
          throw new IllegalStateException("the appender is broken");
        });
    queue.add(1, () -> next.complete(null));
    next.join();
    assertThat(queue.dropped()).isEqualTo(1);
  }

  @Test
  void nothingThatRunsInAMemberHasALoggerOfItsOwn() throws Exception {
    for (String module : List.of("leasehold-core", "leasehold-postgres")) {
      try (Stream<Path> files = Files.walk(Path.of("..", module, "src/main/java"))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          assertThat(Files.readString(file).contains("LoggerFactory"))
              .as("%s uses LoggerFactory in place of Logs.of", file)
              .isEqualTo(file.endsWith("Logs.java"));
        }
      }
    }
  }

  @Test
  void aPlayersTextForgesNoLineAndMovesNoCursor() {
    String key = "ada" + (char) 0x1b + "[2J\nERROR forged";
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    PrintStream before = System.err;
    System.setErr(new PrintStream(written, true, UTF_8));
    try {
      Logger log = Logs.of(LogsTest.class);
      log.warn("late on {}", key);
      log.warn("threw", new IllegalStateException("outer", new IllegalStateException(key)));
      log.warn("the end");
      while (!written.toString(UTF_8).contains("the end")) {
        Logs.flush();
      }
    } finally {
      System.setErr(before);
    }

    assertThat(written.toString(UTF_8))
        .contains("late on ada\\u001b[2J\\u000aERROR forged", "IllegalStateException: ada\\u001b")
        .doesNotContain(Character.toString(0x1b), "\nERROR forged");
  }
}
