package dev.leasehold.internal.api;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Who would hear a watch's future complete. Its stages form a tree, and a stage is heeded from when
 * it is made until its caller hangs another on it or gives it up. It refers to no future, so that a
 * watch can remember it without holding a value.
 */
final class Audience {
  /** One future of the tree. */
  static final class Seat {
    private final @Nullable Seat parent;
    private boolean overruled;

    private Seat(@Nullable Seat parent) {
      this.parent = parent;
    }

    private boolean canHear() {
      for (Seat seat = this; seat != null; seat = seat.parent) {
        if (seat.overruled) {
          return false;
        }
      }
      return true;
    }
  }

  final Seat root = new Seat(null);
  private final Set<Seat> heeded = new HashSet<>(Set.of(root));
  private boolean settingTimeout;
  private boolean stageLeft;

  /** Returns the seat of a stage that is being hung on another. */
  synchronized Seat follow(Seat parent) {
    Seat seat = new Seat(parent);
    if (!settingTimeout) {
      heeded.remove(parent);
      heed(seat);
    }
    return seat;
  }

  /** Runs a method that sets a timeout. The stage by which it cancels its timer is no listener. */
  synchronized void setTimeout(Runnable method) {
    settingTimeout = true;
    try {
      method.run();
    } finally {
      settingTimeout = false;
    }
  }

  /** The caller asks this future. Returns whether nobody was listening until now. */
  synchronized boolean heed(Seat seat) {
    return seat.canHear() && heeded.add(seat) && heeded.size() == 1;
  }

  /** The caller's {@code get} has timed out or was interrupted. It may ask again. */
  synchronized void leave(Seat seat) {
    heeded.remove(seat);
    stageLeft |= seat.parent != null;
  }

  /** Whether a stage that the caller no longer waits for may still run its callback. */
  synchronized boolean mayHearUnheeded() {
    return stageLeft;
  }

  /**
   * The caller has completed this future itself, so no state reaches it or what follows it.
   *
   * @param late whether the state had come, so that a callback may have had it already
   */
  synchronized void overrule(Seat seat, boolean late) {
    seat.overruled = true;
    stageLeft |= late && seat.parent != null;
    heeded.removeIf(each -> !each.canHear());
  }

  synchronized boolean isEmpty() {
    return heeded.isEmpty();
  }
}
