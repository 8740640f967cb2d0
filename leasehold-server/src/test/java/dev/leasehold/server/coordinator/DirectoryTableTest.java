package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Limits;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.replication.Role;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DirectoryTableTest {
  private static final int KEYS = 50_000;

  private final DirectoryMemory memory = new DirectoryMemory(1 << 30, null);
  private DirectoryTable table = new DirectoryTable(memory, Script.holdings(), 7);
  private final Map<Key, Placement> model = new HashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void agreesWithAPlainMapAndASnapshotIgnoresAllLaterChanges(@TempDir Path folder)
      throws IOException {
    churn();
    table.snapshot();
    churn();
    Role.Snapshot snapshot = table.snapshot();
    Map<Key, Placement> captured = new HashMap<>(model);
    churn();
    apply(new Roster(1, 4, List.of(1L, 3L)));
    model.values().removeIf(placement -> placement.owner().id() == 2);
    while (table.sweep()) {}
    snapshot.writeTo(folder);

    assertHolds(table, model);
    assertHolds(DirectoryTable.restore(folder, memory, Script.holdings()), captured);
  }

  @Test
  void aKeyCostsUnderAHundredBytesAndAnExpiredMembersKeysAreSweptAway() {
    int keys = 500_000;
    for (int i = 0; i < keys; i++) {
      apply(new Acquire(new Key("inventory", new UUID(i, i).toString()), member(1), Terms.PLAIN));
    }
    long bytes = memory.allocatedBytes();
    assertThat(bytes / keys).isLessThan(100);

    apply(new Roster(1, 2, List.of()));
    assertThat(table.ownedKeys()).isZero();
    while (table.sweep()) {}
    assertThat(memory.allocatedBytes()).isLessThan(bytes / 20);
  }

  @Test
  void aSnapshotAndALogThatOutgrowTheHeapAreHeldWhole(@TempDir Path folder) throws IOException {
    churn();
    table.snapshot().writeTo(folder);
    long ownedBytes = table.ownedBytes();
    DirectoryMemory small = new DirectoryMemory(memory.allocatedBytes(), folder);
    table = DirectoryTable.restore(folder, small, Script.holdings());
    assertThat(table.ownedBytes()).isEqualTo(ownedBytes);
    churn();

    assertHolds(table, model);
    assertThat(small.allocatedBytes()).isLessThanOrEqualTo(memory.allocatedBytes() * 3 / 5);
    table.snapshot().writeTo(Files.createDirectory(folder.resolve("next")));
    assertHolds(DirectoryTable.restore(folder.resolve("next"), memory, Script.holdings()), model);
    table.discard();
    assertThat(small.allocatedBytes()).isZero();
  }

  @Test
  void theLongestKeyFits() {
    Key key = new Key("t".repeat(Limits.MAX_NAME_BYTES), "é".repeat(Limits.MAX_KEY_BYTES / 2));
    long epoch = apply(new Acquire(key, member(1), Terms.PLAIN));
    assertThat(table.find(key)).isEqualTo(new Placement(member(1), epoch, false));
  }

  @Test
  void anOlderRosterBringsNobodyBack() {
    apply(new Roster(2, 2, List.of()));
    apply(new Roster(1, 2, List.of(1L)));
    assertThat(apply(new Acquire(key(0), member(1), Terms.PLAIN))).isZero();
  }

  private void churn() {
    for (int i = 0; i < 2 * KEYS; i++) {
      Key key = key(random.nextInt(KEYS));
      long epoch = model.containsKey(key) ? model.get(key).epoch() : 0;
      if (random.nextInt(3) == 0) {
        apply(new Release(key, epoch));
        model.remove(key);
      } else {
        Member member = member(random.nextInt(1, 4));
        model.put(
            key,
            new Placement(member, apply(new Acquire(key, member, new Terms(epoch, 0, 0))), false));
      }
    }
  }

  private long apply(Message change) {
    return table
        .apply(DirectoryEntry.of(new DirectoryEntry(0, 1, List.of(change)).toBytes()), Audit.NONE)[
        0];
  }

  private static void assertHolds(DirectoryTable table, Map<Key, Placement> expected) {
    assertThat(table.ownedKeys()).isEqualTo(expected.size());
    for (int i = 0; i < KEYS; i++) {
      assertThat(table.find(key(i))).isEqualTo(expected.get(key(i)));
    }
  }

  private static Key key(int number) {
    return new Key("inventory", "player-" + number);
  }

  private static Member member(long id) {
    return new Member(id, new Address("host", (int) id));
  }
}
