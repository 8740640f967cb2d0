package dev.leasehold.sim.game;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.Procedure;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * A game of timers, on a table of its own. Each key's value is a log of all that was done on it, so
 * the values alone show whether each timer ran exactly when it should have. A log's words are:
 *
 * <ul>
 *   <li>{@code set:ID:NAME:MILLIS}, which schedules a timer so much later,
 *   <li>{@code cancel:ID:NAME},
 *   <li>{@code send:ID:KEY}, and
 *   <li>{@code ran:ID}.
 * </ul>
 *
 * An id's first letter says how its timer behaves.
 */
public final class TimerRules {
  public static final String TABLE = "clock";
  public static final List<String> KEYS = List.of("c0", "c1", "c2", "c3", "c4");
  public static final String REFUSES = "r";
  public static final String THROWS_AT_FIRST = "t";
  public static final String SENDS_ON = "s";
  public static final String REPEATS = "a";
  public static final String PLAIN = "p";

  private static final Duration THROWING = Duration.ofSeconds(2);

  /** What timers run. Its argument is an id and the time that it was set for. */
  public final Command<String, String, Void> ring =
      new Command<>("ring", 1, Codecs.string(), Codecs.none(), this::ring);

  /** Does what a word says. */
  public final Command<String, String, Void> one =
      new Command<>("one", 1, Codecs.string(), Codecs.none(), this::obey);

  /** Does what two words say, one on each key. */
  public final Transfer<String, String, String, Void> two =
      new Transfer<>(
          "two",
          1,
          Codecs.string(),
          Codecs.none(),
          (first, second, words) -> {
            obey(first, words.split(" ", -1)[0]);
            return obey(second, words.split(" ", -1)[1]);
          });

  private LongConsumer onRun = unused -> {};

  /** Has a listener told, whenever a timer's code runs, of the time that it was set for. */
  public void onRun(LongConsumer listener) {
    onRun = listener;
  }

  public List<Procedure<?, ?>> all() {
    return List.of(ring, one, two);
  }

  public static Table<String> open(Leasehold member) {
    return member.table(TABLE, Codecs.string());
  }

  private Void ring(Cell<String> cell, String argument) {
    String id = argument.split(" ", -1)[0];
    Instant time = Instant.parse(argument.split(" ", -1)[1]);
    onRun.accept(time.toEpochMilli());
    log(cell, (cell.now().isBefore(time) ? "early:" : "ran:") + id);
    if (id.startsWith(SENDS_ON)) {
      String next = KEYS.get(Math.floorMod(id.hashCode(), KEYS.size()));
      obey(cell, "send:" + PLAIN + id + ":" + next);
    } else if (id.startsWith(REPEATS)) {
      obey(cell, "set:" + PLAIN + id + ":n0:70");
    } else if (id.startsWith(REFUSES)) {
      throw new RefusedException(id);
    } else if (id.startsWith(THROWS_AT_FIRST) && cell.now().isBefore(time.plus(THROWING))) {
      throw new IllegalStateException(id);
    }
    return null;
  }

  private Void obey(Cell<String> cell, String word) {
    String[] part = word.split(":", -1);
    log(cell, word);
    switch (part[0]) {
      case "cancel" -> cell.cancel(part[2]);
      case "send" -> cell.send(TABLE, part[2], ring, part[1] + " " + cell.now());
      default -> {
        Instant time = cell.now().plusMillis(Long.parseLong(part[3]));
        cell.schedule(part[2], time, ring, part[1] + " " + time);
      }
    }
    return null;
  }

  private static void log(Cell<String> cell, String word) {
    cell.set(cell.get() == null ? word : cell.get() + " " + word);
  }
}
