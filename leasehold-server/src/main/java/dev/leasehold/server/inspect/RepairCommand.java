package dev.leasehold.server.inspect;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.leasehold.CodecException;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.Timers;
import dev.leasehold.internal.api.EntryCopies;
import dev.leasehold.internal.api.RepairCheck;
import dev.leasehold.internal.api.TableHistory;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that change one key by hand. No value is decoded, so a broken one can be mended. */
@SuppressWarnings("NullAway.Init") // picocli sets the options
public abstract class RepairCommand extends MemberCommand {
  private static final String IF_VERSION =
      "Only if the key is still at the version that get showed.";

  @Parameters(index = "0", paramLabel = "TABLE/KEY", description = "Such as inventory/ada.")
  String name;

  /** What a command did. Its name is the report's outcome. */
  enum Effect {
    WRITTEN("was written."),
    DELETED("was deleted."),
    ERASED("was erased."),
    ABSENT("has no value, so nothing was changed."),
    RECEIPTS_ERASED(
        "had no value. Whatever receipts, history and feeds held of it is gone, as is any timer."),
    PAST_ERASED("had no value. Its history, its items in feeds and its timers are gone."),
    UNKNOWN_KEY(
        "had no value, receipts, history or timers, so there was nothing to erase but old items in feeds, if any. Is it spelled right?");

    final String sentence;

    Effect(String sentence) {
      this.sentence = sentence;
    }
  }

  record Repaired(String key, String outcome, @JsonIgnore String sentence) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(key + " " + sentence);
    }
  }

  /** A change of one key, whose row has just been read. */
  interface Change {
    Effect make(Table<byte[]> table, Key key, Row row) throws IOException;
  }

  final Report repair(Inquiry inquiry, Change change) throws IOException, InterruptedException {
    Key key = Names.key(name);
    return withTable(
        inquiry,
        key.table(),
        table -> {
          Effect effect = change.make(table, key, inquiry.read(key));
          return new Repaired(Names.of(key), Terminal.word(effect), effect.sentence);
        });
  }

  static void requireVersion(Row row, long version) throws IOException {
    if (row.value() == null || row.version() != version) {
      throw new IOException(
          "Nothing was changed: the key "
              + (row.value() == null
                  ? "has no value"
                  : "is at version " + row.version() + ", not " + version));
    }
  }

  /** Returns a value as it is to be stored. See {@link RepairCheck#require}. */
  static byte @Nullable [] fitted(
      RepairCheck check, byte @Nullable [] value, byte @Nullable [] present, boolean isTrial) {
    try {
      Value stored = check.inStoredVersion(Value.of(value));
      check.require(stored, Value.of(present), isTrial);
      return stored.bytes();
    } catch (CodecException e) {
      throw new IllegalArgumentException("Nothing was changed: " + e.getMessage(), e);
    }
  }

  /**
   * Writes a value only if the key is still at the version of a row, whose time to live it keeps.
   */
  static void replace(Table<byte[]> table, Key key, Row seen, byte @Nullable [] value)
      throws IOException {
    Value next = Value.of(value).expiringAt(Value.of(seen.value()).expiresMillis());
    if (!((TableHistory<byte[]>) table.history()).replaceAt(key.name(), seen.version(), next)) {
      throw new IOException("Nothing was changed: the key has just been written");
    }
  }

  /** {@code put}. */
  @CommandLine.Command(name = "put", description = "Sets a key's value, through its owner.")
  public static final class Put extends RepairCommand {
    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "VALUE",
        description = "JSON, which is stored as its class writes it, or other text.")
    @Nullable String text;

    @Option(names = "--int64", paramLabel = "N", description = "The value, for Codecs.int64().")
    @Nullable Long number;

    @Option(
        names = "--base64",
        paramLabel = "TEXT",
        description = "The value's bytes, as get --json shows them.")
    @Nullable String base64;

    @Option(names = "--file", paramLabel = "FILE", description = "A file of the value's bytes.")
    @Nullable Path file;

    @Option(names = "--if-version", paramLabel = "N", description = IF_VERSION)
    @Nullable Long version;

    @Option(names = "--if-absent", description = "Only if the key has no value.")
    boolean ifAbsent;

    @Option(
        names = "--force",
        description =
            "Stores the value unchecked if no member that has opened the table runs, and takes a text's"
                + " bytes for a number. The game may then be unable to read or write it.")
    boolean force;

    private byte[] value;

    @Override
    Report ask(Inquiry inquiry) throws IOException, InterruptedException {
      if (Stream.of(text, number, base64, file).filter(Objects::nonNull).count() != 1) {
        throw new IllegalArgumentException(
            "Give the value once: as VALUE, --int64, --base64 or --file");
      }
      if (version != null && ifAbsent) {
        throw new IllegalArgumentException("Give --if-version or --if-absent, not both");
      }
      value = value();
      if (Payload.isWrapper(value)) {
        throw new IllegalArgumentException(
            "This is what get --json prints around a value. Put the text of its \"value\".\"text\","
                + " or give its \"value\".\"base64\" to --base64");
      }
      return repair(inquiry, this::put);
    }

    private Effect put(Table<byte[]> table, Key key, Row row) throws IOException {
      byte[] present = Value.of(row.value()).bare().bytes();
      if (text != null
          && text.matches("-?\\d+")
          && present != null
          && present.length == Long.BYTES
          && Payload.asText(present) == null) {
        throw new IllegalArgumentException(
            "The key holds an int64, and VALUE is stored as text. Write --int64 " + text);
      }
      if (text != null && Payload.mayStandForOtherBytes(text, present)) {
        throw new IllegalArgumentException(
            "VALUE is stored as typed, but it has an escape, a cut or hexadecimal, as get shows them."
                + " Give the bytes with --file or --base64; get --json has the present ones");
      }
      if (present == null) {
        warnIfNew(table);
      }
      if (version != null) {
        requireVersion(row, version);
      }
      RepairCheck check = RepairCheck.of(table);
      byte[] written =
          asWritten(check, Objects.requireNonNull(fitted(check, value, present, true)));
      value = Objects.requireNonNull(fitted(check, written, present, ifAbsent && present != null));
      if (version != null) {
        replace(table, key, row, value);
      } else if (!ifAbsent) {
        table.put(key.name(), value);
      } else if (!table.putIfAbsent(key.name(), value)) {
        throw new IOException("Nothing was changed: the key has a value");
      }
      return Effect.WRITTEN;
    }

    private byte[] asWritten(RepairCheck check, byte[] given) {
      boolean isText = text != null || (file != null && Payload.asText(given) != null);
      Spelling spelling =
          isText ? Spelling.TEXT : number != null ? Spelling.NUMBER : Spelling.BYTES;
      Conversion written = check.asWritten(List.of(given), force).get(0);
      String problem =
          force || spelling.suits(check.kinds()) ? written.problem() : spelling.misfit();
      if (!problem.isEmpty()) {
        throw new IllegalArgumentException("Nothing was changed: " + problem);
      }
      return Objects.requireNonNull(written.bytes());
    }

    private byte[] value() throws IOException {
      if (number != null) {
        return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
      } else if (base64 != null) {
        return Base64.getDecoder().decode(base64.strip());
      } else if (file != null) {
        if (Files.size(file) > Limits.MAX_VALUE_BYTES) {
          throw new IllegalArgumentException(
              file + " has over " + Limits.MAX_VALUE_BYTES + " bytes, the most in a value");
        }
        return Files.readAllBytes(file);
      }
      String typed = Names.legible(Objects.requireNonNull(text));
      if (typed.strip().matches("(?s)[{\\[].*") && !Payload.isJson(typed)) {
        throw new IllegalArgumentException(
            "VALUE starts like JSON and is not; has the shell taken its quotes? To store it anyway, use --file");
      }
      return typed.getBytes(StandardCharsets.UTF_8);
    }
  }

  /** {@code delete}. */
  @CommandLine.Command(name = "delete", description = "Removes a key's value, through its owner.")
  public static final class Delete extends RepairCommand {
    @Option(names = "--if-version", paramLabel = "N", description = IF_VERSION)
    @Nullable Long version;

    @Override
    Report ask(Inquiry inquiry) throws IOException, InterruptedException {
      return repair(
          inquiry,
          (table, key, row) -> {
            if (version != null) {
              requireVersion(row, version);
            }
            if (key.table().equals(SchemaEntry.TABLE)) {
              // The next member would take the entry for lost, and bring it back.
              EntryCopies.namesOf(key.name()).forEach(table::delete);
            }
            if (version != null) {
              replace(table, key, row, null);
            } else if (row.value() != null) {
              table.delete(key.name());
            }
            return row.value() == null ? Effect.ABSENT : Effect.DELETED;
          });
    }
  }

  /** {@code erase}. */
  @CommandLine.Command(
      name = "erase",
      description =
          "Removes a key's value, its timers, and its data in receipts, history and feeds.")
  public static final class Erase extends RepairCommand {
    private Timers timers;

    @Override
    void check(Leasehold member, String table) {
      timers = member.timers();
    }

    /** These outlive a row, which is purged once it has neither a value nor receipts. */
    private boolean hasRecordsOrTimers(Table<byte[]> table, Key key) {
      Page<Timers.Entry> page = patiently(() -> timers.of(key.table(), key.name(), null, 1));
      while (page.items().isEmpty() && page.next() != null) {
        String after = page.next();
        page = patiently(() -> timers.of(key.table(), key.name(), after, 1));
      }
      return !page.items().isEmpty()
          || patiently(() -> ((TableHistory<byte[]>) table.history()).hasRecords(key.name()));
    }

    @Override
    Report ask(Inquiry inquiry) throws IOException, InterruptedException {
      return repair(
          inquiry,
          (table, key, row) -> {
            Effect effect = Effect.ERASED;
            if (row.value() == null && row.newestRequestMillis() != 0) {
              effect = Effect.RECEIPTS_ERASED;
            } else if (row.value() == null) {
              effect = hasRecordsOrTimers(table, key) ? Effect.PAST_ERASED : Effect.UNKNOWN_KEY;
            }
            // Also without a row, since the store may not have dropped all expired receipts yet.
            table.erase(key.name());
            return effect;
          });
    }
  }
}
