package dev.leasehold.internal.member;

import java.util.ArrayDeque;

/**
 * Bounds the bytes of one kind of work that is under way. Work that finds no room waits in line.
 * There is always room for one, so a value that is larger than the budget still gets through.
 */
public final class ByteBudget implements Lines.Line {
  private final long limitBytes;
  private final ArrayDeque<Runnable> line = new ArrayDeque<>();
  private long usedBytes;

  public ByteBudget(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public boolean hasRoom() {
    return usedBytes < limitBytes;
  }

  /** Whether work that was let in has turned out far larger than it seemed. */
  public boolean isOverrun() {
    return usedBytes >= 2 * limitBytes;
  }

  public void take(long bytes) {
    usedBytes += bytes;
  }

  public void giveBack(long bytes) {
    usedBytes -= bytes;
  }

  /** Has some work run once there is room. */
  public void await(Lines lines, Runnable start) {
    line.add(start);
    lines.add(this);
  }

  @Override
  public boolean isEmpty() {
    return line.isEmpty();
  }

  @Override
  public boolean startWaiting() {
    boolean any = false;
    while (!line.isEmpty() && hasRoom()) {
      any = true;
      line.remove().run();
    }
    return any;
  }
}
