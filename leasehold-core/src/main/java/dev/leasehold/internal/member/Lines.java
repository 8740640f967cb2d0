package dev.leasehold.internal.member;

import java.util.ArrayList;
import java.util.List;

/**
 * The lines in which work waits for room or for its turn. Nearly always all are empty, so a turn
 * looks only at those that have been added here.
 */
public final class Lines {
  /** Work that waits for something which any step of the engine may bring about. */
  public interface Line {
    /** Starts what need wait no longer, and returns whether there was any. */
    boolean startWaiting();

    boolean isEmpty();
  }

  private final List<Line> occupied = new ArrayList<>();

  /** Has a line looked at in every turn, until it is empty. */
  public void add(Line line) {
    if (!occupied.contains(line)) {
      occupied.add(line);
    }
  }

  /** Starts what need wait no longer, and returns whether there was any. */
  public boolean startWaiting() {
    boolean any = false;
    for (int i = 0; i < occupied.size(); i++) {
      any |= occupied.get(i).startWaiting();
      if (occupied.get(i).isEmpty()) {
        occupied.remove(i--);
      }
    }
    return any;
  }
}
