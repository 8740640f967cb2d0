package dev.leasehold.server.inspect;

import dev.leasehold.Index;
import dev.leasehold.Table;
import dev.leasehold.internal.api.IndexAudit;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code index}. */
@CommandLine.Command(
    name = "index",
    description =
        "Lists a table's indexes, or creates, verifies or drops one. FIELDS is such as type,price.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class IndexCommand extends MemberCommand {
  private static final long POLL_MILLIS = 500;
  private static final int POLLS_BETWEEN_WORDS = 20;

  @Parameters(paramLabel = "TABLE", description = "Such as lot.")
  String tableName;

  @ArgGroup Action action = new Action();

  static final class Action {
    @Option(
        names = "--create",
        paramLabel = "FIELDS",
        description = "Creates it, and waits until it is built.")
    @Nullable String create;

    @Option(
        names = "--verify",
        paramLabel = "FIELDS",
        description =
            "Compares it with the table, which may go on serving. Exits with 1 if they differ.")
    @Nullable String verify;

    @Option(names = "--drop", paramLabel = "FIELDS", description = "Removes it. No value changes.")
    @Nullable String drop;
  }

  record Listed(List<String> fields, boolean ready) {}

  record Listing(String table, List<Listed> indexes) implements Report {
    @Override
    public void print(Terminal terminal) {
      if (indexes.isEmpty()) {
        terminal.line("The table " + Terminal.quote(table) + " has no index.");
      }
      for (Listed index : indexes) {
        terminal.line(String.join(",", index.fields) + (index.ready ? "" : " (being built)"));
      }
    }
  }

  /**
   * What an audit has found.
   *
   * @param wrong the keys whose entries are not those of their stored values
   * @param misread the keys that the table's class reads otherwise than the store does
   */
  record Verified(
      String table, long entries, long leftOut, List<String> wrong, List<String> misread)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          "The index has %s entries. %s keys are left out, since they lack one of its fields."
              .formatted(entries, leftOut));
      wrong.forEach(
          key -> terminal.line(Names.of(new Key(table, key)) + " is not in it as its value says"));
      misread.forEach(
          key ->
              terminal.line(
                  Names.of(new Key(table, key)) + " is not in it as your class reads it"));
      if (!wrong.isEmpty()) {
        terminal.line("Drop it and create it again.");
      } else if (!misread.isEmpty()) {
        terminal.line("Finish any migration, or have your service write those keys again.");
      } else {
        terminal.line("It agrees with the table.");
      }
    }

    @Override
    public int exitStatus() {
      return wrong.isEmpty() && misread.isEmpty() ? 0 : 1;
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    return withTable(inquiry, tableName(tableName), this::act);
  }

  private Report act(Table<byte[]> table) throws IOException, InterruptedException {
    if (action.verify != null) {
      IndexAudit audit = new IndexAudit(existing(table, action.verify));
      List<String> wrong = audit.run();
      if (!audit.hasDecoded()) {
        say(
            "warning: no member that has the table's class answered, so only the stored JSON was compared.");
      }
      if (!audit.isTyped()) {
        say(
            "warning: this index does not know its fields' types and defaults. It is rebuilt when a service uses it, once the cluster's level is 0.13.");
      }
      return new Verified(table.name(), audit.entries(), audit.leftOut(), wrong, audit.misread());
    } else if (action.drop != null) {
      existing(table, action.drop).drop();
    } else if (action.create != null) {
      create(table, named(table, action.create));
    }
    return new Listing(
        table.name(),
        table.indexes().stream()
            .map(index -> new Listed(index.fields(), index.isReady()))
            .toList());
  }

  private void create(Table<byte[]> table, Index<byte[]> index)
      throws IOException, InterruptedException {
    try {
      index.create();
    } catch (IllegalStateException tooMany) {
      throw new IOException(tooMany.getMessage(), tooMany);
    }
    for (int polls = 0; !patiently(index::isReady); polls++) {
      if (polls % POLLS_BETWEEN_WORDS == 0) {
        requireExisting(table, index);
        say("It is being built. That goes on if you stop this command.");
      }
      Thread.sleep(POLL_MILLIS);
    }
    if (patiently(() -> index.keys(null, 1)).items().isEmpty()) {
      say("warning: no value of the table has all of these fields yet. Check the names.");
    }
  }

  private static Index<byte[]> named(Table<byte[]> table, String fields) {
    return table.index(fields.split(",", -1));
  }

  /** Returns an index as the operator named it, or says which there are. */
  static Index<byte[]> existing(Table<byte[]> table, String fields) throws IOException {
    Index<byte[]> index = named(table, fields);
    requireExisting(table, index);
    return index;
  }

  private static void requireExisting(Table<byte[]> table, Index<byte[]> index) throws IOException {
    List<String> all =
        patiently(table::indexes).stream().map(each -> String.join(",", each.fields())).toList();
    if (!all.contains(String.join(",", index.fields()))) {
      throw new IOException(
          "There is no index %s. The table has %s"
              .formatted(index, all.isEmpty() ? "none" : String.join(" and ", all)));
    }
  }
}
