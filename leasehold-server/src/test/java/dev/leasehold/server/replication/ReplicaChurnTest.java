package dev.leasehold.server.replication;

import static dev.leasehold.server.replication.TestGroup.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.net.LinkFilter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Random faults under a steady stream of writes. -Dchurn.faults and -Dchurn.seed run others. */
@Tag("long")
class ReplicaChurnTest {
  private static final int FAULTS = Integer.getInteger("churn.faults", 6);

  @TempDir Path root;
  private final Queue<Long> acknowledged = new ConcurrentLinkedQueue<>();
  private final Random random = new Random(Long.getLong("churn.seed", 1));
  private TestGroup group;
  private volatile boolean writing = true;

  @AfterEach
  void stop() {
    writing = false;
    LinkFilter.set(null);
    group.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void noAcknowledgedWriteIsLost(int size) throws Exception {
    group = new TestGroup(root, size);
    Thread writer = new Thread(this::write);
    writer.start();
    for (int i = 0; i < FAULTS; i++) {
      List<Address> victims = new ArrayList<>(group.followers());
      Collections.shuffle(victims, random);
      victims.add(
          random.nextInt(3),
          group.addresses.stream().filter(a -> !victims.contains(a)).findAny().orElseThrow());
      strike(victims.subList(0, 1 + random.nextInt(size / 2)));
      for (Address address : group.addresses) {
        group.client.awaitCaughtUp(address, PATIENCE);
      }
      Thread.sleep(random.nextInt(300));
    }
    writing = false;
    writer.join();

    group.add(0, Long.BYTES);
    List<Long> history = group.role(group.leader()).numbers().join().stream().distinct().toList();
    Set<Long> kept = new HashSet<>(history);
    assertThat(acknowledged).isNotEmpty().allMatch(kept::contains);
    group.assertAllHold(history);
  }

  private void write() {
    for (long number = 1; writing; LockSupport.parkNanos(1_000_000)) {
      for (Address address : group.addresses) {
        NumbersRole role = group.role(address);
        if (role.leading) {
          long sent = number++;
          var unused = role.add(sent, 4000).thenAccept(applied -> acknowledge(sent, applied));
        }
      }
    }
  }

  private void acknowledge(long number, boolean applied) {
    if (applied) {
      acknowledged.add(number);
    }
  }

  /** Harms a minority: cuts it off, or restarts it, alone or with all the rest, on any disk. */
  private void strike(List<Address> victims) throws Exception {
    if (random.nextInt(4) == 0) {
      boolean deafOnly = random.nextBoolean();
      LinkFilter.set(
          (peer, outgoing) -> !victims.contains(Peers.replicaAt(peer)) || (deafOnly && !outgoing));
      Thread.sleep(random.nextInt(1500));
      LinkFilter.set(null);
      return;
    }
    List<Address> restarted = random.nextInt(3) == 0 ? group.addresses : victims;
    restarted.forEach(random.nextInt(4) == 0 ? group::stop : group::kill);
    for (Address victim : victims) {
      changeDisk(victim);
    }
    Thread.sleep(random.nextInt(800));
    for (Address address : restarted) {
      group.start(address);
    }
  }

  private void changeDisk(Address victim) throws IOException {
    File backup = new File(group.folder(victim) + "-backup");
    if (random.nextInt(3) == 0) {
      group.wipe(victim);
    } else if (backup.exists()) {
      group.wipe(victim);
      FileUtils.moveDirectory(backup, group.folder(victim));
    } else {
      FileUtils.copyDirectory(group.folder(victim), backup);
    }
  }
}
