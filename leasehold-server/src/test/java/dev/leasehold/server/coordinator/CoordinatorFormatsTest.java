package dev.leasehold.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.DirectoryMessages.Acquire;
import dev.leasehold.internal.lease.DirectoryMessages.Release;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Opens the stored samples of version 1, and damaged copies of them. */
class CoordinatorFormatsTest {
  private static final Path SAMPLES = Path.of("src/test/resources/coordinator-v1");
  private static final long TIME = 1_800_000_000_000L;
  private static final DirectoryMemory MEMORY = new DirectoryMemory(1 << 30, null);
  private static final Member ADA = new Member(1, new Address("ada", 7001));
  private static final Member BO = new Member(2, new Address("bo", 7002));
  private static final Key NORTH = new Key("bank", "north");
  private static final Key SOUTH = new Key("bank", "south");

  static final LeaseEntry LEASE_ENTRY =
      new LeaseEntry(
          TIME,
          List.of(
              new LeaseEntry.Admit(1, 11, ADA.address()),
              new LeaseEntry.Admit(1, 22, BO.address()),
              new LeaseEntry.Silence(1, 800_000_000),
              new LeaseEntry.StopRenewing(1),
              new LeaseEntry.End(2, false)));
  static final DirectoryEntry DIRECTORY_ENTRY =
      new DirectoryEntry(
          TIME + 5,
          1,
          List.of(
              new Acquire(NORTH, ADA, new Terms(0, 40, 0)),
              new Acquire(SOUTH, ADA, Terms.PLAIN),
              new Release(SOUTH, 42),
              new Roster(2, 3, List.of(1L))));
  private static final List<Audit.Event> EVENTS =
      List.of(
          new Audit.Joined(TIME, ADA),
          new Audit.Joined(TIME, BO),
          new Audit.Expired(TIME, 2, false),
          new Audit.Granted(TIME + 5, NORTH, 1, 41, 0),
          new Audit.Granted(TIME + 5, SOUTH, 1, 42, 0),
          new Audit.Released(TIME + 5, SOUTH, 1, 42));

  @TempDir Path folder;

  @Test
  void logEntries() throws IOException {
    assertThat(LeaseEntry.of(sample("lease-entry"))).isEqualTo(LEASE_ENTRY);
    assertThat(DirectoryEntry.of(sample("directory-entry"))).isEqualTo(DIRECTORY_ENTRY);
  }

  @Test
  void leaseSnapshot() throws IOException {
    LeaseTable table = LeaseTable.restore(SAMPLES);
    assertThat(table.roster()).isEqualTo(new Roster(2, 3, List.of(1L)));
    assertThat(table.joinedWith(11).member).isEqualTo(ADA);
    assertThat(table.find(1).silentNanos).isEqualTo(800_000_000);
    assertThat(table.find(1).revoked).isTrue();
    assertThat(table.expiries()).isEqualTo(1);
  }

  @Test
  void aStoresMarkInTheLogAndInASnapshot() throws IOException {
    LeaseTable table = new LeaseTable();
    table.apply(LeaseEntry.of(HexFormat.of().parseHex("01070105000109")), Audit.NONE);
    table.snapshot().writeTo(folder);

    assertThat(folder.resolve("store-mark")).hasBinaryContent(sample("mark/store-mark"));
    assertThat(LeaseTable.restore(folder).storeMark()).containsExactly(9);
    assertThat(LeaseTable.restore(SAMPLES).storeMark()).isEmpty();
  }

  @Test
  void thatExpiryIsAllowedInAnOldLogOrSnapshotIsPassedOver() throws IOException {
    LeaseTable table = LeaseTable.restore(SAMPLES.resolve("expiry"));
    table.apply(LeaseEntry.of(HexFormat.of().parseHex("01070106")), Audit.NONE);
    table.snapshot().writeTo(folder);
    assertThat(folder.resolve("leases")).hasBinaryContent(sample("leases"));
  }

  @Test
  void directorySnapshot() throws IOException {
    DirectoryTable table = DirectoryTable.restore(SAMPLES, MEMORY, Script.holdings());
    assertThat(table.find(NORTH)).isEqualTo(new Placement(ADA, 41, false));
    assertThat(table.find(SOUTH)).isNull();
    assertThat(table.expired(2)).isTrue();
  }

  @Test
  void auditFile() throws IOException {
    assertThat(events(SAMPLES.resolve("audit"))).isEqualTo(EVENTS);
  }

  @Test
  void anAuditFileGoesOnAfterATornBlock() throws IOException {
    byte[] whole = sample("audit");
    Path file = Files.write(folder.resolve("audit"), Arrays.copyOf(whole, whole.length - 3));
    assertThat(events(file)).isEqualTo(EVENTS.subList(0, 3));
    try (AuditFile audit = AuditFile.open(file)) {
      new DirectoryTable(MEMORY, Script.holdings(), 0).apply(DIRECTORY_ENTRY, audit);
    }
    assertThat(events(file)).isEqualTo(EVENTS);
  }

  @Test
  void anotherKindOfFileIsNotAppendedTo() throws IOException {
    Path file = Files.writeString(folder.resolve("notes"), "Things that I must not lose");
    assertThatThrownBy(() -> AuditFile.open(file)).hasMessageContaining("is not a Leasehold audit");
    assertThat(file).hasContent("Things that I must not lose");
  }

  @Test
  void aSnapshotThatIsCutShortOrHasAnyByteChangedIsRefused() throws IOException {
    byte[] whole = sample("directory");
    for (int i = 0; i < whole.length; i++) {
      byte[] changed = whole.clone();
      changed[i] ^= 0x10;
      for (byte[] damaged : List.of(changed, Arrays.copyOf(whole, i))) {
        Files.write(folder.resolve("directory"), damaged);
        assertThatThrownBy(() -> DirectoryTable.restore(folder, MEMORY, Script.holdings()))
            .isInstanceOf(IOException.class);
      }
    }
  }

  @Test
  void anEntryOfALaterVersionIsRefused() throws IOException {
    byte[] entry = sample("lease-entry");
    entry[0] = 2;
    assertThatThrownBy(() -> LeaseEntry.of(entry)).hasMessageContaining("of version 2");
  }

  private static byte[] sample(String name) throws IOException {
    return Files.readAllBytes(SAMPLES.resolve(name));
  }

  private static List<Audit.Event> events(Path file) throws IOException {
    List<Audit.Event> events = new ArrayList<>();
    AuditFile.read(file, events::add);
    return events;
  }
}
