package dev.leasehold.internal.version;

import dev.leasehold.Procedure;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Stored data whose version the cluster switches as one: a table's values, a topic's events, or the
 * arguments of one command's timers.
 *
 * @param name for timers it is the command's name, a slash and the command's own version
 */
public record Subject(Kind kind, String name) {
  /** What is stored. */
  public enum Kind {
    TABLE,
    TOPIC,
    TIMERS
  }

  public static Subject table(String name) {
    return new Subject(Kind.TABLE, name);
  }

  public static Subject topic(String name) {
    return new Subject(Kind.TOPIC, name);
  }

  public static Subject timers(String command, int version) {
    return new Subject(Kind.TIMERS, command + "/" + version);
  }

  public static Subject timers(Procedure<?, ?> command) {
    return timers(command.name(), command.version());
  }

  /** Returns the topic or the timers that an entry's key stands for, if it does. */
  public static Optional<Subject> ofPayloadsEntry(String key) {
    return Stream.of(Kind.TOPIC, Kind.TIMERS)
        .filter(kind -> key.startsWith(new Subject(kind, "").entry()))
        .map(kind -> new Subject(kind, key.substring(key.indexOf('/') + 1)))
        .findAny();
  }

  /** Returns the name of its entry's key. Stored data depends on it. */
  public String entry() {
    return switch (kind) {
      case TABLE -> name;
      case TOPIC -> "leasehold.topic/" + name;
      case TIMERS -> "leasehold.timers/" + name;
    };
  }

  /** Returns what its items are called. */
  public String items() {
    return switch (kind) {
      case TABLE -> "values";
      case TOPIC -> "events";
      case TIMERS -> "timers";
    };
  }

  /** Returns the command that takes it to a version. */
  public String command(int version) {
    String option =
        switch (kind) {
          case TABLE -> "";
          case TOPIC -> "--topic ";
          case TIMERS -> "--timers ";
        };
    return "`leasehold migrate " + option + name + " --to " + version + "`";
  }

  @Override
  public String toString() {
    return switch (kind) {
      case TABLE -> "the table '" + name + "'";
      case TOPIC -> "the topic '" + name + "'";
      case TIMERS -> "the timers of '" + name + "'";
    };
  }
}
