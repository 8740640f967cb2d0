package dev.leasehold.server.store;

import dev.leasehold.internal.index.EntryMaker;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.index.LayeredIndex;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.store.Key;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Fills new indexes of one table from its rows as they were at one moment, but for the keys that
 * have been written since. Pages are read and parsed in the background. It ends early once it knows
 * of many such keys, and another goes on from there.
 */
final class IndexBuild {
  /** To take up a page's entries holds up writes for about a millisecond. */
  private static final int PAGE_ENTRIES = 1500;

  private static final int PAGE_RECORDS = 20_000;
  private static final int WRITTEN_SHARE_OF_MEMORY = 8;
  private static final byte[] NOTED = {1};

  private record Made(int index, byte[] name, byte[] sortKey, long expiresMillis) {}

  private record Page(List<Made> entries, byte @Nullable [] next) {}

  private final Executor role;
  private final Storage.View view;
  private final List<LayeredIndex> indexes;
  private final String table;
  private final Database.Range rows;
  private final RecordTable written;
  private final long mostWrittenBytes;
  private final int pageEntries;

  /** Only the page that is being read uses it. */
  private final EntryMaker maker;

  private boolean isReading;
  private boolean hasEnded;

  /** Goes on from where these indexes, which have come equally far, were left. */
  IndexBuild(ShardState state, List<LayeredIndex> indexes) {
    this.role = state.env;
    this.view = state.storage.view();
    this.indexes = indexes;
    this.table = indexes.get(0).definition.table();
    this.rows =
        Database.Range.startingWith(
            Wire.toBytes(out -> Wire.putString(out.writeBytes(Records.KEYS), table)));
    this.written = new RecordTable(state.env.random().nextLong(), 0);
    this.mostWrittenBytes = state.ownStorage.indexBytes() / WRITTEN_SHARE_OF_MEMORY;
    this.pageEntries = (int) Math.min(PAGE_ENTRIES, 1 + (mostWrittenBytes >> 10));
    this.maker = new EntryMaker(indexes.stream().map(index -> index.definition).toList());
    readPage();
  }

  /**
   * Returns a key's value. While a move brings its records they need not fit together, and the
   * result then means nothing. The record that makes them fit is still to come.
   */
  static byte @Nullable [] valueOf(byte[] wholeBytes, byte @Nullable [] patchBytes) {
    byte[] whole = RowRecord.of(wholeBytes).row().value();
    if (whole == null || patchBytes == null) {
      return whole;
    }
    RowRecord patch = RowRecord.of(patchBytes);
    return Math.max(patch.margins().head(), patch.margins().tail()) > whole.length
        ? whole
        : RowRecord.newest(wholeBytes, patchBytes).row().value();
  }

  /** Hears that the indexes have been given a key's newest value. */
  void wrote(Key key) {
    if (!hasEnded && key.table().equals(table)) {
      written.put(key.name().getBytes(StandardCharsets.UTF_8), NOTED);
    }
  }

  /** Reads on if the indexes have room, and returns false once it has ended. */
  boolean goOn() {
    if (!isReading && written.bytes() > mostWrittenBytes) {
      end();
    } else if (!isReading && !hasEnded && indexes.stream().noneMatch(LayeredIndex::isFull)) {
      readPage();
    }
    return !hasEnded;
  }

  private void readPage() {
    isReading = true;
    byte[] unbuilt = Objects.requireNonNull(indexes.get(0).unbuiltFrom);
    byte[] from = unbuilt.length == 0 ? rows.from() : unbuilt;
    Tasks.then(
        view.read(records -> records.pass(rows.to(), cursor -> read(cursor, from))),
        role,
        this::take);
  }

  private Page read(Storage.Cursor cursor, byte[] from) {
    List<Made> made = new ArrayList<>();
    cursor.seek(from);
    for (int passed = 0; ; passed++) {
      byte[] key = cursor.key();
      if (key == null || made.size() >= pageEntries || passed >= PAGE_RECORDS) {
        return new Page(made, key);
      }
      byte[] whole = Records.isRow(key) ? cursor.value() : null;
      cursor.next();
      if (whole != null) {
        boolean isPatched = cursor.keyIn(Records.patchKey(key)) != null;
        add(key, valueOf(whole, isPatched ? cursor.value() : null), made);
      }
    }
  }

  private void add(byte[] recordKey, byte @Nullable [] value, List<Made> made) {
    byte[] name = Records.keyOf(recordKey).name().getBytes(StandardCharsets.UTF_8);
    maker.read(value);
    for (int i = 0; i < indexes.size(); i++) {
      byte[] sortKey = maker.sortKey(i);
      if (sortKey != null) {
        made.add(new Made(i, name, sortKey, maker.expiresMillis()));
      }
    }
  }

  private void take(Page page) {
    isReading = false;
    if (hasEnded) {
      return;
    }
    for (Made made : page.entries) {
      if (written.get(made.name) == null) {
        indexes.get(made.index).put(made.name, made.sortKey, made.expiresMillis);
      }
    }
    indexes.forEach(index -> index.unbuiltFrom = page.next);
    if (page.next == null) {
      end();
    }
  }

  /** Lets go of the rows. */
  void end() {
    if (!hasEnded) {
      hasEnded = true;
      view.close();
    }
  }
}
