package dev.leasehold.sim;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.store.Backups;
import dev.leasehold.sim.check.Durable;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Takes backups with the command's own code, and restores each into a new store. That must hold
 * what the old one did after some commit, at a moment while the command ran. So every transfer is
 * whole, and no write is missing that was confirmed before.
 */
final class BackupTaker {
  private final Cluster cluster;
  private final World world;
  private final Durable durable;
  private int taken;

  BackupTaker(Cluster cluster) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.durable = cluster.servers.durable;
  }

  /** Returns whether the command wrote a file. It may fail while things change under it. */
  boolean take(List<List<Address>> inFile, Runnable beforeEachStep) {
    String name = "backup" + taken++;
    Path file = cluster.servers.disk.getPath(name);
    RangeMap listed = RangeMap.founding(List.copyOf(inFile), cluster.mix.shards());
    int decidedBefore = durable.decisions().size();
    world.trace(() -> "FAULT " + name + " begins, after " + decidedBefore + " commits");
    try (ShardCaller shards = new ShardCaller(world, cluster.network, name, listed)) {
      Backups.Shards disturbed =
          requests -> {
            if (requests.size() > 1 || world.chance(0.1)) {
              beforeEachStep.run();
            }
            return shards.call(requests);
          };
      new Backups("simulated", listed, disturbed, RestoredStore.CLOCK, world.random())
          .fill(Files.createFile(file));
    } catch (IOException e) {
      world.trace(() -> "FAULT " + name + " fails: " + e.getMessage());
      cluster.count("backups that failed", 1);
      return false;
    }
    world.trace(() -> "FAULT " + name + " is written");
    cluster.count("backups restored", 1);
    try (RestoredStore restored = new RestoredStore(world.random().nextLong(), file)) {
      check(name, restored, decidedBefore);
    } catch (IOException e) {
      throw world.fail("backup", name + " cannot be restored: " + e);
    }
    return true;
  }

  private void check(String name, RestoredStore restored, int decidedBefore) throws IOException {
    List<Row> rows = new ArrayList<>();
    for (int key = 0; key < cluster.mix.keys(); key++) {
      rows.add(restored.row(Request.key(key)));
    }
    List<Commit> decisions = durable.decisions();
    Map<Key, List<Commit.Write>> writes = new HashMap<>();
    for (int decided = 0; decided <= decisions.size(); decided++) {
      if (decided >= decidedBefore
          && IntStream.range(0, rows.size()).allMatch(key -> fits(key, rows.get(key), writes))) {
        for (int key = 0; key < rows.size(); key++) {
          checkReceipts(name, restored, writes.getOrDefault(Request.key(key), List.of()));
        }
        return;
      }
      if (decided < decisions.size()) {
        for (Commit.Write write : decisions.get(decided).writes()) {
          writes.computeIfAbsent(write.key(), unused -> new ArrayList<>()).add(write);
        }
      }
    }
    throw world.fail(
        "backup",
        name
            + " holds what the store never did while it was taken: "
            + rows.stream()
                .map(
                    row ->
                        Trails.print(Trails.decode(row.value())) + " at version " + row.version())
                .toList());
  }

  /** Whether a row is what the last of these writes left. A deleted row may have been purged. */
  private boolean fits(int key, Row row, Map<Key, List<Commit.Write>> writes) {
    List<Commit.Write> own = writes.getOrDefault(Request.key(key), List.of());
    if (!Arrays.equals(Trails.decode(row.value()), durable.trailsSince(key, own.size()).get(0))) {
      return false;
    } else if (own.isEmpty() || (row.value() == null && !keepsReceipts())) {
      return true;
    }
    Row last = own.get(own.size() - 1).row();
    return row.version() == last.version() && Arrays.equals(row.ledger(), last.ledger());
  }

  /** A retry of a write that the backup holds must not run again in the new cluster. */
  private void checkReceipts(String name, RestoredStore restored, List<Commit.Write> writes)
      throws IOException {
    for (int i = 0; i < writes.size() && keepsReceipts(); i++) {
      Key key = writes.get(i).key();
      for (Receipt receipt : writes.get(i).archive()) {
        world.require(
            restored.hasReceipt(key, receipt.id()),
            "backup",
            () -> name + " lacks the receipt of " + receipt.id() + " on " + key);
      }
    }
  }

  private boolean keepsReceipts() {
    return cluster.mix.retention().equals(Mix.DAY)
        && !cluster.mix.faults().contains(Faults.Kind.BREAK_WALL_CLOCK);
  }
}
