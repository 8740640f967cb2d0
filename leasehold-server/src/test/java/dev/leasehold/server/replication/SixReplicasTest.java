package dev.leasehold.server.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A group of six that has lost a zone of two. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@Tag("long")
class SixReplicasTest {
  private static final int BYTES = 100;

  @TempDir Path root;
  private TestGroup group;
  private List<Address> zone;

  /** The four that run, with their leader first. */
  private List<Address> left;

  enum Disk {
    OWN,
    OLD,
    EMPTY
  }

  @BeforeEach
  void loseAZoneAndWrite() throws Exception {
    group = new TestGroup(root, 6);
    group.add(1, BYTES);
    group.assertAllHold(List.of(1L));
    for (Address replica : group.addresses) {
      FileUtils.copyDirectory(group.folder(replica), oldDisk(replica));
    }
    zone = group.addresses.subList(0, 2);
    zone.forEach(group::kill);
    group.add(2, BYTES);
    left = new ArrayList<>(group.addresses.subList(2, 6));
    Address leader = group.leader();
    left.remove(leader);
    left.add(0, leader);
  }

  @AfterEach
  void stopGroup() {
    group.close();
  }

  private File oldDisk(Address replica) {
    return root.resolve("old-" + replica.port()).toFile();
  }

  private void restart(List<Address> replicas, Disk disk) throws Exception {
    replicas.forEach(group::kill);
    while (left.stream().anyMatch(r -> !replicas.contains(r) && group.role(r).leading)) {
      Thread.sleep(10);
    }
    for (Address replica : replicas) {
      if (disk != Disk.OWN) {
        group.wipe(replica);
      }
      if (disk == Disk.OLD) {
        FileUtils.copyDirectory(oldDisk(replica), group.folder(replica));
      }
      group.start(replica);
    }
  }

  @ParameterizedTest
  @CsvSource({"0, OWN", "0, OLD", "0, EMPTY", "1, OWN", "1, OLD", "1, EMPTY"})
  void itServesAgainOnceARestartedServerIsBack(int which, Disk disk) throws Exception {
    restart(List.of(left.get(which)), disk);
    group.add(3, BYTES);
    group.assertAllHold(List.of(1L, 2L, 3L));
  }

  @Test
  void threeDisksAcknowledgeNothing() throws Exception {
    group.kill(left.get(1));
    assertThat(group.role(left.get(0)).add(3, BYTES).get()).isFalse();
  }

  @Test
  void aMajorityThatLacksAWriteWaitsForAReplicaThatHasIt() throws Exception {
    group.killAll();
    for (Address replica : left.subList(0, 2)) {
      group.wipe(replica);
      FileUtils.copyDirectory(oldDisk(replica), group.folder(replica));
      group.start(replica);
    }
    for (Address replica : zone) {
      group.start(replica);
    }
    group.assertLeaderless();

    for (Address replica : left.subList(2, 4)) {
      group.start(replica);
    }
    group.assertAllHold(List.of(1L, 2L));
  }

  @Test
  void twoRestartsAtOnceWaitForTheZone() throws Exception {
    restart(left.subList(0, 2), Disk.OLD);
    group.assertLeaderless();

    for (Address replica : zone) {
      group.start(replica);
    }
    group.assertAllHold(List.of(1L, 2L));
  }
}
