package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.server.Damage;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.FileLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** One disk of three is damaged. Only its replica may stop, and nothing may be lost. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class DamagedFolderTest {
  private static final int LARGE = TestGroup.SNAPSHOT_BYTES / 10;

  @TempDir Path root;
  private TestGroup group;
  private long added;

  @BeforeEach
  void startGroup() throws IOException {
    group = new TestGroup(root, 3);
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  private void assertNothingLost() throws Exception {
    group.add(++added, Long.BYTES);
    group.assertAllHold(LongStream.rangeClosed(1, added).boxed().toList());
  }

  private List<Path> snapshotsOf(Address replica) throws IOException {
    return Folders.list(group.folder(replica).toPath().resolve("snapshots")).stream()
        .filter(path -> path.toString().matches(".*snapshot_\\d+"))
        .toList();
  }

  /** After its second snapshot a replica no longer has the start of its log. */
  private void addUntilTheLogIsCut(List<Address> replicas) throws Exception {
    for (Address replica : replicas) {
      for (int round = 0; round < 3; round++) {
        List<Path> before = snapshotsOf(replica);
        while (before.containsAll(snapshotsOf(replica))) {
          group.add(++added, Long.BYTES);
          group.snapshot(replica);
        }
      }
      while (snapshotsOf(replica).size() > 1) {
        Thread.sleep(10);
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void aDamagedFileIsNamedAtTheStart(Damage damage) throws Exception {
    Address victim = group.leader();
    addUntilTheLogIsCut(List.of(victim));
    assertNothingLost();
    group.killAll();
    Path folder = group.folder(victim).toPath();
    Path sound = root.resolve("sound");
    Folders.copy(folder, sound);
    Path snapshot = folder.relativize(snapshotsOf(victim).get(0));

    for (Path file :
        List.of(
            Path.of("vote"),
            snapshot.resolve("__raft_snapshot_meta"),
            snapshot.resolve("checksums"),
            snapshot.resolve("group-level"),
            snapshot.resolve("state/numbers"))) {
      damage.to(folder.resolve(file));
      assertThatThrownBy(() -> group.start(victim))
          .hasMessageContaining(folder.toString())
          .hasMessageContaining(file.getFileName().toString())
          .hasMessageContaining("move this server's data folder away");
      Folders.delete(folder);
      Folders.copy(sound, folder);
    }

    group.wipe(victim);
    group.startAll();
    assertNothingLost();
  }

  /** A log that has lost its end is a disk that was rolled back, which every start allows for. */
  @ParameterizedTest
  @EnumSource
  void aDamagedLogIsRefusedOrCopiedAgain(Damage damage) throws Exception {
    for (int i = 0; i < 2; i++) {
      group.add(++added, LARGE);
    }
    Address victim = group.leader();
    assertNothingLost();
    group.killAll();
    Path folder = group.folder(victim).toPath();
    Path sound = root.resolve("sound");
    Folders.copy(folder, sound);

    for (Path file : Folders.list(folder.resolve("log"))) {
      Folders.delete(folder);
      Folders.copy(sound, folder);
      damage.to(file);
      try {
        group.start(victim);
        group.kill(victim);
      } catch (IOException e) {
        assertThat(e).hasMessageContaining(folder.resolve("log").toString());
        group.wipe(victim);
      }
      group.startAll();
      assertNothingLost();
      group.killAll();
    }
  }

  @Test
  void aLogWithoutItsSnapshotIsRefused() throws Exception {
    addUntilTheLogIsCut(group.addresses);
    Address victim = group.followers().get(0);
    group.kill(victim);
    group.wipe(victim);
    group.start(victim);
    assertNothingLost();
    group.kill(victim);
    Folders.delete(group.folder(victim).toPath().resolve("snapshots"));

    assertThatThrownBy(() -> group.start(victim)).hasMessageContaining("follows is missing");
    assertNothingLost();
  }

  @Test
  void aLeaderWhoseLogIsDamagedStopsAlone() throws Exception {
    Address away = group.followers().get(0);
    group.kill(away);
    group.add(++added, LARGE);
    group.add(++added, Long.BYTES);
    assertNothingLost();
    Address leader = group.leader();
    // The entries are still in memory, where the damage would not show.
    FileLog log = group.part(leader, "log", FileLog.class);
    log.truncateSuffix(Long.MAX_VALUE);
    for (Path file : Folders.list(group.folder(leader).toPath().resolve("log"))) {
      try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
        channel.write(ByteBuffer.allocate(Long.BYTES).putLong(0, -1), LARGE / 2);
      }
    }

    group.start(away);
    while (group.failures.isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(group.failures).containsOnlyKeys(leader);
    assertThat(group.failures.remove(leader)).hasMessageContaining("is damaged");
    group.kill(leader);
    assertNothingLost();
  }

  @ParameterizedTest
  @EnumSource
  void aLeaderWhoseSnapshotIsDamagedMakesWayAndStopsAlone(Damage damage) throws Exception {
    Address away = group.followers().get(0);
    group.kill(away);
    List<Address> others = group.addresses.stream().filter(a -> !a.equals(away)).toList();
    addUntilTheLogIsCut(others);
    Address leader = group.leader();
    damage.to(snapshotsOf(leader).get(0).resolve("state/numbers"));

    group.start(away);
    while (group.failures.isEmpty()) {
      Thread.sleep(10);
    }
    assertThat(group.failures).containsOnlyKeys(leader);
    assertThat(group.failures.remove(leader)).hasMessageContaining("state/numbers");
    assertThat(group.role(leader).leading).isFalse();
    group.kill(leader);
    group.wipe(leader);
    group.start(leader);
    assertNothingLost();
  }
}
