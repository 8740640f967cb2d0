package dev.leasehold.server.reshape;

import dev.leasehold.server.reshape.MoveMessages.Drop;
import dev.leasehold.server.reshape.MoveMessages.Swept;
import java.util.List;

/** One pass by a leader that deletes the records of keys which its group does not have. */
final class Sweep {
  final long number;
  private final Leadership leader;
  private final Cargo.Scan scan;
  private boolean ended;

  Sweep(Holdings holdings, Cargo cargo, Leadership leader) {
    this.number = holdings.sweepDue();
    this.leader = leader;
    this.scan = cargo.scan(key -> !holdings.has(key));
    next();
  }

  private void next() {
    if (ended) {
      return;
    }
    if (scan.isDone()) {
      leader.propose(new Swept(number), () -> {});
    } else {
      scan.next(this::drop);
    }
  }

  private void drop(List<Item> page) {
    if (ended || page.isEmpty()) {
      next();
    } else {
      leader.propose(
          new Drop(number, page.stream().map(item -> Item.gone(item.key())).toList()), this::next);
    }
  }

  void end() {
    ended = true;
    scan.close();
  }
}
