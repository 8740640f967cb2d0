package dev.leasehold.internal.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.History;
import dev.leasehold.History.ArgumentStatus;
import dev.leasehold.History.Kind;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Write number n runs at the time n, and leaves a value that names it. */
class KeyPastTest {
  private static final Key KEY = new Key("bank", "north");

  private final NavigableMap<History.Id, HistoryRecord> records = new TreeMap<>();
  private final Random random = new Random(1);
  private byte @Nullable [] value;
  private long version;
  private long writes;
  private long horizonMillis;
  private long keepMillis = 1_000_000;
  private int reads;
  private Runnable beforeRead = () -> {};

  private static byte[] valueOf(long write) {
    return ("The vault of the northern guild, after write " + write).getBytes(UTF_8);
  }

  private void commit(int commits, int mostWrites) {
    for (int i = 0; i < commits; i++) {
      version++;
      for (int index = 0, count = random.nextInt(mostWrites + 1); index < count; index++) {
        byte[] next = valueOf(++writes);
        file(index, Kind.PUT, Undo.of(value, next, (version + index) % 64 == 0));
        value = next;
      }
    }
  }

  private void erase() {
    records.clear();
    value = null;
    version++;
    writes++;
    file(0, Kind.ERASE, Undo.of(null, null, false));
  }

  private void file(int index, Kind kind, byte[] undo) {
    History.Id id = new History.Id(version, index);
    records.put(
        id,
        new HistoryRecord(
            id, writes, kind, null, "", 0, ArgumentStatus.KEPT, null, List.of(), undo));
  }

  private HistoryQuery.Page read(HistoryQuery query) {
    reads++;
    beforeRead.run();
    var older = query.before() == null ? records : records.headMap(query.before(), false);
    List<HistoryRecord> found =
        older.descendingMap().values().stream().limit(query.limit() + 1L).toList();
    return new HistoryQuery.Page(
        new HistorySetting(KEY.table(), 2, 1, keepMillis, 1),
        horizonMillis,
        query.wantsRow() ? new Store.Reading(new Row(version, 0, new byte[0], value), 0) : null,
        found.subList(0, Math.min(found.size(), query.limit())),
        found.size() > query.limit());
  }

  private KeyPast past() {
    return new KeyPast(KEY, this::read, writes);
  }

  @Test
  void anyTimeOfAHotKeyIsFoundInFewReads() {
    commit(50_000, 2);
    // A restored backup goes on at a much higher version.
    version += 86_400_000_000L;
    commit(200, 1000);
    for (int round = 0; round < 300; round++) {
      long millis = round == 0 ? writes : round == 1 ? 1 : 1 + random.nextLong(writes);
      reads = 0;
      assertThat(past().at(millis).value().bytes()).isEqualTo(valueOf(millis));
      assertThat(reads).isLessThan(60);
    }
  }

  @Test
  void pagesHoldEachWriteOnceWhileTheKeyIsWritten() {
    commit(2000, 3);
    long expected = writes;
    History.Id next = null;
    do {
      KeyPast.Writes page = past().list(next, 1 + random.nextInt(300));
      for (KeyPast.Write write : page.writes()) {
        assertThat(write.after().bytes()).isEqualTo(valueOf(expected--));
        assertThat(write.before().bytes()).isEqualTo(expected == 0 ? null : valueOf(expected));
      }
      next = page.next();
      commit(20, 3);
    } while (next != null);
    assertThat(expected).isZero();
  }

  @Test
  void aValueNeedsNoRecordThatIsOlderThanItsTime() {
    commit(1000, 2);
    horizonMillis = 500;
    records.values().removeIf(record -> record.timeMillis() <= horizonMillis);
    assertThat(past().at(500).value().bytes()).isEqualTo(valueOf(500));
    assertThatThrownBy(() -> past().at(499)).hasMessageContaining("reaches back to");
  }

  @Test
  void anErasureAtAnyPointOfASearchGivesNoWrongValue() {
    for (long millis : new long[] {300, 1900}) {
      List<String> outcomes = new ArrayList<>();
      for (int at = 1; at < 30; at++) {
        KeyPastTest fresh = new KeyPastTest();
        fresh.commit(8, 1000);
        int erasingRead = at;
        fresh.beforeRead =
            () -> {
              if (fresh.reads == erasingRead) {
                fresh.erase();
              }
            };
        try {
          assertThat(fresh.past().at(millis).value().bytes()).isEqualTo(valueOf(millis));
          outcomes.add("found");
        } catch (IllegalArgumentException e) {
          assertThat(e).hasMessageContaining("was erased");
          outcomes.add("erased");
        }
      }
      assertThat(outcomes).contains("found", "erased");
    }
  }

  @Test
  void aClockThatWentBackWithinACommitEndsTheSearchAllTheSame() {
    for (version = 1; version <= 2; version++) {
      for (int index = 0; index < 200; index++) {
        writes = version == 1 && index == 199 ? 5 : 100;
        file(index, Kind.DELETE, Undo.of(null, null, false));
      }
    }
    assertThat(past().at(50).end()).isEqualTo(new History.Id(1, 0));
  }

  @Test
  void aStoreWhoseClockIsBehindGivesNoValueFromRecordsThatHaveLeft() {
    commit(1000, 2);
    keepMillis = writes - 500;
    horizonMillis = 400;
    records.values().removeIf(record -> record.timeMillis() <= 500);
    assertThatThrownBy(() -> past().at(450)).hasMessageContaining("reaches back to");
  }

  @Test
  void aMissingRecordIsAnErrorAndNoWrongValue() {
    commit(50, 2);
    records.values().removeIf(record -> record.timeMillis() == 20);
    assertThatThrownBy(() -> past().at(10)).hasMessageContaining("lacks a write");
  }
}
