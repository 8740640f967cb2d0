package dev.leasehold.audit.member;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.NotAppliedException;
import dev.leasehold.OutcomeUnknownException;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.audit.record.Call;
import dev.leasehold.audit.record.Request;
import dev.leasehold.audit.record.Visit;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Opens, renews and reads keys that expire, so seldom that about half of them do. */
final class Sessions {
  record Session(long opener, long renewer) {}

  private static final Session NONE = new Session(0, 0);

  /** Opens or renews a session, and returns what it found. */
  static final Command<Session, Long, Session> RENEW =
      new Command<>(
          "renew",
          1,
          Codecs.int64(),
          Codecs.json(Session.class),
          (cell, number) -> {
            Session found = cell.get();
            cell.set(new Session(found == null ? number : found.opener, number));
            return found == null ? NONE : found;
          });

  private static final Duration LIFE = Duration.of(Visit.LIFE_MICROS, ChronoUnit.MICROS);
  private static final int KEYS = 100;
  private static final long SWEEP_MICROS = 60_000_000;

  private final Table<Session> table;
  private final OutputStream record;
  private long lastNumber;

  Sessions(Leasehold leasehold, Path records, int process) throws IOException {
    table = open(leasehold).expiringAfter(LIFE);
    record = new FileOutputStream(Visit.folder(records).resolve("" + process).toFile());
    lastNumber = Request.firstNumber(process, 0);
  }

  private static Table<Session> open(Leasehold leasehold) {
    return leasehold.table("sessions", Codecs.json(Session.class));
  }

  /** Makes one call. A write whose outcome is unknown shows only in what others find. */
  void visit(RandomGenerator random) {
    int key = random.nextInt(KEYS);
    long number = random.nextInt(8) == 0 ? ++lastNumber : 0;
    long start = Call.nowMicros();
    CompletableFuture<@Nullable Session> call =
        number == 0 ? table.async().get("" + key) : table.async().apply("" + key, RENEW, number);
    var unused =
        call.thenAccept(found -> add(key, number, start, found == null ? NONE : found))
            .exceptionally(Sessions::requirePassing);
  }

  private void add(int key, long number, long start, Session found) {
    Visit visit = new Visit(key, number, start, Call.nowMicros(), found.opener, found.renewer);
    try {
      record.write(visit.line().getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static @Nullable Void requirePassing(Throwable thrown) {
    Throwable cause = thrown instanceof CompletionException ? thrown.getCause() : thrown;
    if (!(cause instanceof NotAppliedException || cause instanceof OutcomeUnknownException)) {
      Thread.getDefaultUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), thrown);
    }
    return null;
  }

  /**
   * Checks that a member which only has the view empties the table. The {@code idle} one has no
   * such view, so its lists are of what the store holds.
   */
  static void awaitSweep(Leasehold idle, LeaseholdBuilder settings) {
    try (Leasehold sweeper = settings.start()) {
      var unused = open(sweeper).expiringAfter(LIFE);
      long endMicros = Call.nowMicros() + SWEEP_MICROS;
      boolean[] empty = {false};
      while (!empty[0]) {
        LimitProbe.require("the sweep of expired keys", Call.nowMicros() < endMicros);
        LimitProbe.persist(
            () -> {
              Page<String> page = open(idle).keys("", null, 10 * KEYS);
              empty[0] = page.items().isEmpty() && page.next() == null;
            });
      }
    }
  }
}
