package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.coordinator.RosterMessages.Roster;
import dev.leasehold.server.reshape.Holdings;
import dev.leasehold.store.Key;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Fills one partition's table, with no log and no sockets, and times its snapshot, its restore and
 * the loss of a third of its members. Arguments: the number of keys, and an empty folder.
 */
public final class DirectorySize {
  private static final int MEMBERS = 1000;

  public static void main(String[] args) throws Exception {
    int keys = Integer.parseInt(args[0]);
    Path folder = Path.of(args[1]);
    Address anywhere = new Address("127.0.0.1", 1);
    Holdings holdings = new Holdings(0, RangeMap.founding(List.of(List.of(anywhere))));
    DirectoryMemory memory = new DirectoryMemory(Runtime.getRuntime().maxMemory(), folder);
    DirectoryTable table = new DirectoryTable(memory, holdings, 7);

    long start = System.nanoTime();
    long longest = 0;
    for (int i = 0; i < keys; i++) {
      long before = System.nanoTime();
      table.set(key(i), new Placement(new Member(1 + i % MEMBERS, anywhere), i + 1, false));
      longest = Math.max(longest, System.nanoTime() - before);
    }
    System.out.printf("fill: %.1f s, longest stall %d ms%n", since(start), longest / 1_000_000);
    System.out.printf(
        "bytes a key: %.1f counted, %.1f on the heap; %.0f%% full%n",
        (double) table.ownedBytes() / keys,
        (double) memory.allocatedBytes() / keys,
        100.0 * table.ownedBytes() / memory.keyBytes());

    start = System.nanoTime();
    var snapshot = table.snapshot();
    System.out.printf("capture: %.3f s%n", since(start));
    snapshot.writeTo(folder);
    long bytes = Files.size(folder.resolve("directory"));
    System.out.printf("write: %.1f s, %,d bytes%n", since(start), bytes);

    table.discard();
    start = System.nanoTime();
    table = DirectoryTable.restore(folder, memory, holdings);
    System.out.printf("restore: %.1f s, %,d keys%n", since(start), table.ownedKeys());
    for (int i = 0; i < keys; i += 997) {
      if (table.find(key(i)).epoch() != i + 1) {
        throw new AssertionError(key(i));
      }
    }

    List<Long> live = LongStream.rangeClosed(1, MEMBERS).filter(m -> m % 3 > 0).boxed().toList();
    start = System.nanoTime();
    table.raise(0, new Roster(1, MEMBERS + 1, live));
    System.out.printf("expire a third: %.3f s%n", since(start));
    longest = 0;
    for (boolean more = true; more; ) {
      long before = System.nanoTime();
      more = table.sweep();
      longest = Math.max(longest, System.nanoTime() - before);
    }
    System.out.printf("sweep: %.1f s, longest step %d ms%n", since(start), longest / 1_000_000);
  }

  private static Key key(int number) {
    return new Key("inventory", "player-" + number);
  }

  private static double since(long nanos) {
    return (System.nanoTime() - nanos) / 1e9;
  }
}
