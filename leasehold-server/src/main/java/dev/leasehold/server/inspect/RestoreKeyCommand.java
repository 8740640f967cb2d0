package dev.leasehold.server.inspect;

import dev.leasehold.History;
import dev.leasehold.Leasehold;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code restore-key}. */
@CommandLine.Command(
    name = "restore-key",
    description = "Puts one key back to a value from its history. It shows the change, and asks.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class RestoreKeyCommand extends PastCommand {
  @Option(
      names = "--to",
      paramLabel = "RECORD|TIME",
      description =
          "The value that a record such as 17.0 left, or the one at a time such as 2027-01-05T21:00Z.")
  @Nullable String to;

  @Option(names = "--before", paramLabel = "RECORD", description = "The value that a record found.")
  @Nullable String before;

  @Option(names = "--dry-run", description = "Only shows the change.")
  boolean dryRun;

  @Option(
      names = "--if-version",
      paramLabel = "N",
      description = "Only if the key is still at the version that --dry-run showed.")
  @Nullable Long version;

  @Option(names = "--yes", description = "Does not ask about the change.")
  boolean yes;

  @Option(
      names = "--one-sided",
      description = "Does not ask before it undoes this key's side of later transactions.")
  boolean oneSided;

  private FieldCheck fields;

  enum Outcome {
    RESTORED,
    UNCHANGED,
    DRY_RUN
  }

  /**
   * What was done.
   *
   * @param version of the key, before this command
   * @param partners the other keys of the transactions that it undoes
   */
  record Restored(
      String key, String outcome, long version, List<String> changes, List<String> partners)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      if (outcome.equals(Terminal.word(Outcome.RESTORED))) {
        terminal.line(key + " was restored.");
      } else if (changes.isEmpty()) {
        terminal.line(key + " has that value already, so nothing was changed.");
      } else {
        terminal.line("Nothing was changed. " + key + " is at version " + version + ".");
      }
    }
  }

  @Override
  void check(Leasehold member, String table) {
    if ((to == null) == (before == null)) {
      throw new IllegalArgumentException("Give either --to or --before");
    }
    fields = new FieldCheck(member, table);
  }

  @Override
  Report read(Past past) throws IOException {
    long seen = past.newest().version();
    if (version != null && version != seen) {
      throw new IOException(
          "Nothing was changed: the key is at version " + seen + ", not " + version);
    }
    History.State<byte[]> target = target(past);
    List<History.Entry<byte[]>> newest = past.newest().entries();
    List<String> changes =
        newest.isEmpty() ? List.of() : PastWrite.changes(newest.get(0).after(), target);
    Map<String, History.Id> partners = changes.isEmpty() ? Map.of() : partnersAfter(past, target);
    Outcome outcome =
        changes.isEmpty() ? Outcome.UNCHANGED : dryRun ? Outcome.DRY_RUN : Outcome.RESTORED;
    if (outcome != Outcome.UNCHANGED) {
      requireKnownFields(target.bytes());
      show(past, changes, partners);
    }
    if (outcome == Outcome.RESTORED) {
      confirm(!partners.isEmpty());
      if (!past.history().restore(past.key().name(), target, seen, null)) {
        throw new IOException(
            "Nothing was changed: the key has been written since it was shown. Stop its writes, and run this again");
      }
    }
    return new Restored(
        Names.of(past.key()),
        Terminal.word(outcome),
        seen,
        changes,
        List.copyOf(partners.keySet()));
  }

  private History.State<byte[]> target(Past past) {
    if (before != null) {
      return entry(past, before).before();
    }
    String point = Objects.requireNonNull(to);
    return point.matches("[0-9.]+")
        ? entry(past, point).after()
        : patiently(() -> past.history().at(past.key().name(), Times.moment(point)));
  }

  private static History.Entry<byte[]> entry(Past past, String record) {
    return patiently(() -> past.history().entry(past.key().name(), History.Id.parse(record)))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "The history of " + Names.of(past.key()) + " has no record " + record));
  }

  /** Returns each other key of a later transaction, with the first record that names it. */
  private static Map<String, History.Id> partnersAfter(Past past, History.State<byte[]> target) {
    Map<String, History.Id> partners = new LinkedHashMap<>();
    past.goBack(
        entry -> {
          boolean later = target.precedes(entry.id());
          if (later) {
            entry.partners().forEach(other -> partners.put(PastWrite.nameOf(other), entry.id()));
          }
          return later;
        });
    return partners;
  }

  private void requireKnownFields(byte @Nullable [] value) {
    try {
      if (value != null) {
        fields.require(value);
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("Nothing was changed: " + e.getMessage(), e);
    }
  }

  private void show(Past past, List<String> changes, Map<String, History.Id> partners) {
    say("This changes " + Names.of(past.key()) + ":");
    changes.forEach(change -> say("  " + change));
    if (!partners.isEmpty()) {
      say("It undoes only this key's side of its transactions with:");
      partners.forEach((other, first) -> say("  " + other + ", from record " + first));
    }
  }

  private void confirm(boolean hasPartners) throws IOException {
    Questions questions = new Questions(this::say);
    if (!yes) {
      questions.confirm("Make this change?", "--yes");
    }
    if (hasPartners && !oneSided) {
      questions.confirm(
          "Those keys stay as they are, so what they were given will exist twice, and what they gave will be gone. Restore this key all the same?",
          "--one-sided");
    }
  }
}
