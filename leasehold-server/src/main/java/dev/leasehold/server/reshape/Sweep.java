package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.reshape.MoveMessages.Drop;
import dev.leasehold.server.reshape.MoveMessages.Swept;
import java.util.List;

/** One pass by a leader that deletes the records of keys which its group does not have. */
final class Sweep {
  /** The scan reads on while so many pages are in the log. */
  private static final int MOST_IN_LOG = 2;

  final long number;
  private final Leadership leader;
  private final Cargo.Scan scan;
  private int inLog;
  private boolean scanning;
  private boolean ended;

  Sweep(Holdings holdings, Cargo cargo, Leadership leader) {
    this.number = holdings.sweepDue();
    this.leader = leader;
    // A key that leaves later makes another sweep due.
    RangeMap map = holdings.map();
    int group = holdings.group();
    this.scan = cargo.scanKeys(key -> map.groupOf(key) != group);
    next();
  }

  private void next() {
    if (ended || scanning) {
      return;
    }
    if (scan.isDone() && inLog == 0) {
      leader.propose(new Swept(number), () -> {});
    } else if (!scan.isDone() && inLog < MOST_IN_LOG) {
      scanning = true;
      scan.next(this::drop);
    }
  }

  private void drop(List<Item> page) {
    scanning = false;
    if (!ended && !page.isEmpty()) {
      inLog++;
      leader.propose(
          new Drop(number, page.stream().map(item -> Item.gone(item.key())).toList()),
          () -> {
            inLog--;
            next();
          });
    }
    next();
  }

  void end() {
    ended = true;
    scan.close();
  }
}
