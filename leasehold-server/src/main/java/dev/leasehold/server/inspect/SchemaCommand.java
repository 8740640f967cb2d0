package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.CodecKinds;
import dev.leasehold.internal.schema.Forms;
import dev.leasehold.internal.schema.Line;
import dev.leasehold.internal.schema.Rollout;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.version.Layout;
import dev.leasehold.internal.version.Versions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code schema}. */
@CommandLine.Command(
    name = "schema",
    description =
        "Shows a table's kind of codec and the fields of its JSON, or changes what it admits.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class SchemaCommand extends MemberCommand {
  private static final int KEYS_NAMED = 100;

  @Parameters(paramLabel = "TABLE", description = "Such as inventory.")
  String tableName;

  @Option(
      names = "--retire",
      paramLabel = "PATH",
      description =
          "Removes a field, such as '$.fame', from each value that has it set, so that builds which"
              + " lack it can write those keys. What it holds is lost, also if a build has moved it there from another field. Needs --save or --dry-run.")
  @Nullable String retired;

  @Option(
      names = "--allow",
      paramLabel = "PATH",
      description =
          "Lets writes set a new field although members that lack it still run. One of those that"
              + " reads such a value then writes its class only through registered procedures.")
  @Nullable String allowed;

  @Option(
      names = "--accept",
      paramLabel = "CODE",
      description =
          "Admits a build that was refused for a changed format, setting or serializer. Its message"
              + " gives the code. You vouch that every stored value keeps its meaning.")
  @Nullable String accepted;

  @Option(
      names = "--codecs",
      paramLabel = "KIND",
      split = ",",
      description =
          "Sets the kinds of codec that may open the table from now on, such as int64,json. It"
              + " converts nothing: a build misreads or overwrites the values that its codec"
              + " cannot read, and they are lost.")
  @Nullable List<String> codecs;

  @Option(
      names = "--save",
      paramLabel = "FILE",
      description =
          "A new file that gets each value before it is changed, as export writes them. FILE.timers"
              + " gets the waiting timers that may have the field.")
  @Nullable Path file;

  @Option(names = "--dry-run", description = "Counts the keys that --retire would change.")
  boolean dryRun;

  @Option(
      names = "--in-lists",
      description =
          "Says that no set holds the field, so --retire may leave equal elements. No build could read a set that had them.")
  boolean isInLists;

  record Field(String path, List<String> kinds, @Nullable String unset, List<String> notes) {}

  /** The version that members write, and the range of those that may be stored. */
  record Declared(int written, int oldest, int newest) {}

  record Fields(String table, List<Field> fields, List<String> codecs, Declared versions)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      if (versions.oldest != versions.newest) {
        terminal.line(
            "Members write version %d. Versions %d to %d may be stored, until `leasehold migrate` has finished."
                .formatted(versions.written, versions.oldest, versions.newest));
      } else if (versions.written > 0) {
        terminal.line(
            "Members write version %d, and no other is stored.".formatted(versions.written));
      }
      if (!codecs.equals(List.of(JsonCodec.KIND)) || fields.isEmpty()) {
        terminal.line("The table admits codecs of the kind " + String.join(" or ", codecs) + ".");
      }
      if (fields.isEmpty()) {
        return;
      }
      terminal.table(
          "PATH,KIND,UNSET,NOTES",
          fields,
          field ->
              row(
                  field.path,
                  String.join(" or ", field.kinds),
                  Objects.requireNonNullElse(field.unset, ""),
                  String.join(", ", field.notes)));
    }
  }

  record Accepted(String code) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line("A build that was refused with " + code + " is admitted when it next starts.");
    }
  }

  record Retired(String path, long keys, long timers, boolean dryRun) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          (dryRun ? "Nothing was changed. Would remove " : "Removed ")
              + path
              + " from "
              + keys
              + " keys.");
      if (timers > 0) {
        terminal.line(
            timers
                + " waiting timers may have it, and a build that lacks it runs them without it."
                + (dryRun
                    ? ""
                    : " They are saved beside the values, in a file that ends in .timers."));
      }
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    String table = tableName(tableName);
    if (Stream.of(retired, allowed, accepted, codecs).filter(Objects::nonNull).count() > 1) {
      throw new IllegalArgumentException(
          "Give only one of --retire, --allow, --accept and --codecs");
    } else if (accepted != null && !accepted.matches("[0-9a-f]{16}")) {
      throw new IllegalArgumentException(
          "--accept takes the 16 characters that the refused build's message gives");
    } else if (retired == null && (dryRun || file != null)) {
      throw new IllegalArgumentException("--save and --dry-run go with --retire");
    } else if (retired == null && isInLists) {
      throw new IllegalArgumentException("--in-lists goes with --retire");
    } else if (retired != null && !dryRun && file == null) {
      throw new IllegalArgumentException(
          "--retire removes data, and puts nothing back that a build has moved into the field. Give --save FILE to keep the old values, or --dry-run to count them");
    }
    List<String> kinds = codecs == null ? null : codecs.stream().map(CodecKinds::check).toList();
    if (kinds != null && kinds.isEmpty()) {
      throw new IllegalArgumentException("--codecs takes at least one kind, such as int64");
    }
    try (Leasehold member = join(inquiry.cluster, 1)) {
      return kinds == null ? run(member, table) : admit(member, table, kinds);
    } catch (LeaseholdException e) {
      throw new IOException(e.getMessage(), e);
    }
  }

  private static Report admit(Leasehold member, String table, List<String> kinds) {
    byte[] entry =
        member
            .table(SchemaEntry.TABLE, Codecs.raw())
            .update(table, stored -> CodecKinds.admitting(SchemaEntry.of(stored), kinds).toBytes());
    return fields(table, SchemaEntry.of(entry));
  }

  private Report run(Leasehold member, String table) throws IOException {
    SchemaEntry entry = SchemaEntry.of(member.table(SchemaEntry.TABLE, Codecs.raw()).get(table));
    if (entry.equals(SchemaEntry.NONE)) {
      throw new IOException(
          "The table '%s' has no entry. It gets one when a member opens it".formatted(table));
    }
    if (retired != null && entry.versions().newest() > 0) {
      throw new IOException(
          "The table '%s' has declared versions. Roll it back with `leasehold migrate`, which puts moved data back"
              .formatted(table));
    } else if ((retired != null || allowed != null) && !entry.hasFields()) {
      throw new IOException(
          "The table '%s' has no fields, since no member has opened it with Codecs.json"
              .formatted(table));
    } else if (retired != null) {
      return retire(member, table, entry, retired);
    }
    String code = accepted;
    if (code != null) {
      member
          .table(SchemaEntry.TABLE, Codecs.raw())
          .update(table, stored -> Forms.accepting(stored, code));
      return new Accepted(code);
    }
    return fields(table, allowed == null ? entry : allow(member, table, entry, allowed));
  }

  private static SchemaEntry allow(Leasehold member, String table, SchemaEntry entry, String path) {
    if (entry.field(path) == null) {
      throw new IllegalArgumentException(
          "No build of the table '%s' has a field %s. A path looks like '$.bag[].rune'"
              .formatted(table, path));
    }
    RepairCheck.of(member.table(table, Codecs.raw())).allow(path);
    return SchemaEntry.of(member.table(SchemaEntry.TABLE, Codecs.raw()).get(table));
  }

  private static Fields fields(String table, SchemaEntry entry) {
    Versions versions = entry.versions();
    return new Fields(
        table,
        versions.written() > 0
            ? fieldsOf(versions.layouts().get(versions.written()))
            : entry.list().stream()
                .filter(listed -> listed.line().isStored())
                .map(listed -> describe(listed, entry.rollout()))
                .toList(),
        List.copyOf(CodecKinds.of(entry)),
        new Declared(versions.written(), versions.oldest(), versions.newest()));
  }

  private static List<Field> fieldsOf(@Nullable Layout layout) {
    return Stream.ofNullable(layout)
        .flatMap(known -> known.shared().entrySet().stream())
        .map(path -> new Field(path.getKey(), List.of(path.getValue()), null, List.of()))
        .toList();
  }

  private static Field describe(SchemaEntry.Listed listed, Rollout rollout) {
    Line line = listed.line();
    List<String> notes = new ArrayList<>();
    line.notes().stream()
        .sorted()
        .forEach(note -> notes.add(note.name().toLowerCase(Locale.ROOT).replace('_', ' ')));
    line.aliases().stream().sorted().forEach(alias -> notes.add("alias " + alias));
    if (rollout.held().contains(listed.path())) {
      notes.add("held");
    }
    if (listed.like() != null) {
      notes.add("like " + listed.like());
    }
    return new Field(listed.path(), line.kinds().stream().sorted().toList(), line.unset(), notes);
  }

  private Report retire(Leasehold member, String table, SchemaEntry entry, String path)
      throws IOException {
    Line line = entry.field(path);
    if (line != null && !SchemaEntry.mayRetire(line)) {
      throw new IllegalArgumentException(
          ("%s was not added to the table '%s', but has been in use from the start, perhaps under"
                  + " another name. To remove it, deploy a build that lists it in @Retired. What it holds is then lost")
              .formatted(path, table));
    }
    long keys;
    long timers;
    List<String> skipped;
    try {
      Retirement retirement = new Retirement(member, table, entry, path, isInLists);
      keys = dryRun ? retirement.count() : retirement.run(Objects.requireNonNull(file));
      skipped = retirement.skipped();
      timers = retirement.timers();
    } catch (LeaseholdException e) {
      throw new IOException(e.getMessage() + ". Run it again to go on, with another file", e);
    }
    if (!skipped.isEmpty()) {
      throw new IOException(
          ("%s %s from %d keys. %d keys keep it, since two of their elements differ in nothing else,"
                  + " and a set would lose one. Change those values, or give --in-lists if no set holds"
                  + " the field (no build could read one that did), and run it again. They include %s")
              .formatted(
                  dryRun ? "Would remove" : "Removed",
                  path,
                  keys,
                  skipped.size(),
                  skipped.stream().limit(KEYS_NAMED).map(key -> table + "/" + key).toList()));
    }
    if (line == null && keys == 0) {
      throw new IOException(
          "No build and no value of the table '%s' has a field %s. A path looks like '$.bag[].rune'"
              .formatted(table, path));
    }
    return new Retired(path, keys, timers, dryRun);
  }
}
