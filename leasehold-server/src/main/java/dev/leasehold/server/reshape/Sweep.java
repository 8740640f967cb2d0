package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.server.reshape.MoveMessages.Drop;
import dev.leasehold.server.reshape.MoveMessages.Swept;
import java.util.ArrayList;
import java.util.List;

/** One pass by a leader that deletes the records of keys which its group does not have. */
final class Sweep {
  /** So many pages are being read or in the log at once. */
  private static final int MOST_UNDER_WAY = 3;

  /** A view keeps erased records on disk, and a sweep may take hours. */
  private static final long REFRESH_NANOS = 10 * Timing.SECOND_NANOS;

  final long number;
  private final Cargo cargo;
  private final Leadership leader;
  private final Cargo.Scan scan;
  private final Restraint restraint;
  private long refreshNanos;
  private int underWay;
  private boolean ended;

  Sweep(Holdings holdings, Cargo cargo, Leadership leader, long now) {
    this.number = holdings.sweepDue();
    this.cargo = cargo;
    this.leader = leader;
    this.refreshNanos = now + REFRESH_NANOS;
    this.restraint = new Restraint(now);
    // A key that leaves later makes another sweep due.
    RangeMap map = holdings.map();
    int group = holdings.group();
    this.scan = cargo.scanKeys(key -> map.groupOf(key) != group);
  }

  /** Takes the next steps, and returns when to call it again at the latest. */
  long run(long now) {
    if (!ended && underWay == 0 && now >= refreshNanos) {
      refreshNanos = now + REFRESH_NANOS;
      scan.refresh();
    }
    while (!ended && now < refreshNanos && underWay < MOST_UNDER_WAY && scan.canRead()) {
      if (now < restraint.nextNanos()) {
        return restraint.nextNanos();
      }
      restraint.began(now, cargo.isStrained());
      underWay++;
      scan.read((parcel, passed) -> drop(parcel));
    }
    if (!ended && underWay == 0 && scan.isDone()) {
      end();
      leader.propose(new Swept(number), () -> {});
    }
    return Long.MAX_VALUE;
  }

  private void drop(Parcel page) {
    if (ended || page.count() == 0) {
      underWay--;
      return;
    }
    List<Item> gone = new ArrayList<>(page.count());
    page.forEach(item -> gone.add(Item.gone(item.key())));
    leader.propose(new Drop(number, gone), () -> underWay--);
  }

  void end() {
    if (!ended) {
      ended = true;
      scan.close();
    }
  }
}
