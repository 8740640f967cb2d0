package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.api.TableHistory;
import dev.leasehold.internal.history.OtherSides;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
      description =
          "Does not ask before it undoes this key's side of later transactions, sends and timers.")
  boolean oneSided;

  private RepairCheck fields;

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
   * @param notUndone all that those writes did, or may have done, besides changing this value
   */
  record Restored(
      String key,
      String outcome,
      long version,
      List<String> changes,
      List<String> partners,
      List<String> notUndone)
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
    fields = RepairCheck.of(member.table(table, Codecs.raw()));
  }

  /** A read removes a value whose time is up, which the history would show as the present one. */
  @Override
  void prepare(Table<byte[]> table, Key key) {
    var unused = patiently(() -> Optional.ofNullable(table.get(key.name())));
  }

  @Override
  Report read(Past past) throws IOException {
    long seen = past.newest().version();
    TableHistory<byte[]> history = (TableHistory<byte[]>) past.history();
    long wanted = version == null ? seen : version;
    if (wanted > seen
        || (wanted < seen && !patiently(() -> history.isAt(past.key().name(), wanted)))) {
      throw new IOException(
          "Nothing was changed: the key is at version " + seen + ", not " + version);
    }
    History.State<byte[]> target = target(past);
    List<History.Entry<byte[]>> newest = past.newest().entries();
    List<String> changes =
        newest.isEmpty() ? List.of() : PastWrite.changes(newest.get(0).after(), target);
    String key = Names.of(past.key());
    if (changes.isEmpty()) {
      return new Restored(
          key, Terminal.word(Outcome.UNCHANGED), seen, changes, List.of(), List.of());
    }
    var unused = RepairCommand.fitted(fields, target.bytes(), newest.get(0).after().bytes(), true);
    OtherSides sides = patiently(() -> history.otherSides(past.key().name(), target));
    List<String> notUndone = sides.describe(Names::of);
    show(key, changes, notUndone);
    if (!dryRun) {
      confirm(!notUndone.isEmpty());
      if (!history.restoreOneSided(past.key().name(), target, seen, null)) {
        throw new IOException(
            "Nothing was changed: the key has been written since it was shown. Stop its writes, and run this again");
      }
    }
    return new Restored(
        key,
        Terminal.word(dryRun ? Outcome.DRY_RUN : Outcome.RESTORED),
        seen,
        changes,
        sides.keys().stream().map(Names::of).toList(),
        notUndone);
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

  private void show(String key, List<String> changes, List<String> notUndone) {
    say("This changes " + key + ":");
    changes.forEach(change -> say("  " + change));
    if (!notUndone.isEmpty()) {
      say("It undoes only this key's side of:");
      notUndone.forEach(line -> say("  " + line));
    }
  }

  private void confirm(boolean hasOtherSides) throws IOException {
    Questions questions = new Questions(this::say);
    if (!yes) {
      questions.confirm("Make this change?", "--yes");
    }
    if (hasOtherSides && !oneSided) {
      questions.confirm(
          "Other keys and all timers stay as they are (`leasehold timers KEY` lists them), so what they were given will exist twice, and what they gave will be gone. Restore this key all the same?",
          "--one-sided");
    }
  }
}
