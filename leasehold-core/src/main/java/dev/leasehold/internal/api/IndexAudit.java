package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.Index;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.index.Selection;
import dev.leasehold.internal.migrate.Converters;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.internal.version.Conversion;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.VersionMark;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Compares an index with its table while both may change, in memory that does not grow with them.
 * Each value's entry must be there, and each entry must be its value's. A key that seems wrong is
 * looked at again between two reads of its row, and counts only if that stood still.
 *
 * <p>A tool also has a running member decode each value and write it again. That must not move it.
 */
public final class IndexAudit {
  private static final int PAGE = 1000;
  private static final int MOST_WRONG = 100;
  private static final int TRIES = 5;

  private final TableIndex<?> source;
  private final Definition index;
  private final Definition ofClass;
  private final EntryMaker maker;
  private final Converters converters;
  private final Set<String> wrong = new TreeSet<>();
  private final Set<String> misread = new TreeSet<>();

  /** Null once it has turned out that no member has the table's class. */
  private @Nullable RepairCheck classes;

  private long entries;
  private long leftOut;

  public IndexAudit(Index<?> audited) {
    source = (TableIndex<?>) audited;
    index = source.inUse();
    // Of the builds that use this definition, the newest may have a migration to try.
    List<Definition> typed = source.ofClasses().stream().filter(Definition::isTyped).toList();
    ofClass =
        typed.stream()
            .filter(each -> each.fields().equals(index.fields()))
            .reduce((earlier, later) -> later)
            .orElse(typed.isEmpty() ? index : typed.get(0));
    maker = new EntryMaker(List.of(index, ofClass));
    converters =
        new Converters(
            new ToolAccess(List.of(source.gate)), Subject.table(index.table()), ofClass.version());
    classes = RepairCheck.of(new BlockingTable<>(source.gate, source.calls));
  }

  /** Returns the first hundred keys that the table's class reads otherwise than they are filed. */
  public List<String> misread() {
    return List.copyOf(misread);
  }

  /** Whether a member has decoded all values. */
  public boolean hasDecoded() {
    return classes != null;
  }

  /** Whether the store knows the types and defaults of the index's fields. */
  public boolean isTyped() {
    return index.isTyped();
  }

  private void checkDecoded(List<Scan.Item> items) {
    List<byte[]> stored =
        items.stream()
            .map(item -> ExpiryHeader.strip(Objects.requireNonNull(item.row().value())))
            .toList();
    try {
      List<Conversion> written = classes == null ? List.of() : decoded(classes, stored);
      for (int i = 0; i < written.size() && misread.size() < MOST_WRONG; i++) {
        byte[] shown = written.get(i).bytes();
        if (shown != null
            && !Arrays.equals(maker.read(stored.get(i)).sortKey(0), maker.read(shown).sortKey(1))) {
          misread.add(items.get(i).name());
        }
      }
    } catch (NotAppliedException noMemberAnswers) {
      classes = null;
    }
  }

  private List<Conversion> decoded(RepairCheck members, List<byte[]> stored) {
    boolean isTool = !source.open.wanted.isTyped();
    return isTool && stored.stream().anyMatch(this::isOlder)
        ? converters.convertOrExplain(stored)
        : members.asWritten(stored, false);
  }

  private boolean isOlder(byte[] stored) {
    try {
      return VersionMark.versionOfAny(stored) < ofClass.version();
    } catch (CodecException brokenMark) {
      return false;
    }
  }

  /** Returns the keys that are wrong. It stops once it has found a hundred. */
  public List<String> run() {
    String after = null;
    do {
      Scan scan = new Scan(index.table(), "", after, PAGE, true);
      Scan.Page page =
          this.<Scan.Page>askAll(List.of((store, reply) -> store.scan(scan, reply))).get(0);
      checkValues(page.items());
      checkDecoded(page.items());
      after = page.next();
    } while (after != null && wrong.size() < MOST_WRONG);
    for (IndexQuery query = Selection.all(index).query(null, PAGE); wrong.size() < MOST_WRONG; ) {
      IndexQuery.Page page = read(List.of(query)).get(0);
      checkEntries(page.entries().stream().map(IndexQuery.Entry::bytes).toList());
      byte[] next = page.next();
      if (next == null) {
        break;
      }
      query = query.after(next, PAGE);
    }
    return List.copyOf(wrong);
  }

  public long entries() {
    return entries;
  }

  /** Returns how many keys have a value and no entry, as their values say. */
  public long leftOut() {
    return leftOut;
  }

  private void checkValues(List<Scan.Item> items) {
    List<byte[]> wanted = new ArrayList<>();
    for (Scan.Item item : items) {
      byte[] entry = entryOf(item.name(), item.row());
      if (entry == null) {
        leftOut++;
      } else {
        wanted.add(entry);
      }
    }
    List<IndexQuery.Page> found = read(wanted.stream().map(this::exactly).toList());
    for (int i = 0; i < wanted.size(); i++) {
      if (found.get(i).entries().isEmpty()) {
        lookAgain(wanted.get(i));
      }
    }
  }

  private void checkEntries(List<byte[]> listed) {
    entries += listed.size();
    List<Row> rows = rowsOf(listed);
    for (int i = 0; i < listed.size(); i++) {
      if (!Arrays.equals(listed.get(i), entryOf(index.nameIn(listed.get(i)), rows.get(i)))) {
        lookAgain(listed.get(i));
      }
    }
  }

  private void lookAgain(byte[] entry) {
    Row before = rowsOf(List.of(entry)).get(0);
    boolean isListed = !read(List.of(exactly(entry))).get(0).entries().isEmpty();
    if (rowsOf(List.of(entry)).get(0).version() == before.version()
        && isListed != Arrays.equals(entry, entryOf(index.nameIn(entry), before))) {
      wrong.add(index.nameIn(entry));
    }
  }

  private byte @Nullable [] entryOf(String name, Row row) {
    return maker.read(row.value()).entry(0, name.getBytes(StandardCharsets.UTF_8));
  }

  private IndexQuery exactly(byte[] entry) {
    return new IndexQuery(index.name(), entry, Arrays.copyOf(entry, entry.length + 1), false, 1);
  }

  private List<Row> rowsOf(List<byte[]> listed) {
    Function<byte[], TableIndex.Question<Row>> reading =
        entry ->
            (store, reply) ->
                store.read(
                    new Key(index.table(), index.nameIn(entry)), read -> reply.accept(read.row()));
    return askAll(listed.stream().map(reading).toList());
  }

  private List<IndexQuery.Page> read(List<IndexQuery> queries) {
    Function<IndexQuery, TableIndex.Question<IndexQuery.Page>> reading =
        query -> (store, reply) -> store.readIndex(query, reply);
    List<IndexQuery.Page> pages = askAll(queries.stream().map(reading).toList());
    if (pages.stream().anyMatch(page -> page.state() != IndexQuery.State.READY)) {
      throw new NotAppliedException("The index " + index + " is being built, or has been dropped");
    }
    return pages;
  }

  /** Asks all at once, and again those that get no answer in time. */
  private <T> List<T> askAll(List<TableIndex.Question<T>> questions) {
    Gate gate = source.gate;
    List<CallFuture<T, T>> begun =
        questions.stream()
            .map(each -> gate.begin(TableIndex.prepare(index.table(), each)))
            .toList();
    List<T> answers = new ArrayList<>();
    for (int i = 0; i < begun.size(); i++) {
      answers.add(await(begun.get(i), questions.get(i), TRIES));
    }
    return answers;
  }

  private <T> T await(CallFuture<T, T> call, TableIndex.Question<T> question, int tries) {
    try {
      return source.gate.await(call);
    } catch (NotAppliedException e) {
      if (tries == 1) {
        throw e;
      }
      return await(
          source.gate.begin(TableIndex.prepare(index.table(), question)), question, tries - 1);
    }
  }
}
