package dev.leasehold.internal.member;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Bounds the bytes of one kind of work that is under way. Work that finds no room waits in line.
 * There is always room for one, so a value that is larger than the budget still gets through.
 */
public final class ByteBudget implements Lines.Line {
  private final Quota quota;
  private final int shard;
  private final Set<Runnable> line = new LinkedHashSet<>();

  /** Makes a budget that does not tell shards apart. */
  public ByteBudget(long limitBytes) {
    this(new Quota(new Shards(), limitBytes), 0);
  }

  /** Makes one shard's part of a quota, with a line of its own. */
  ByteBudget(Quota quota, int shard) {
    this.quota = quota;
    this.shard = shard;
  }

  public boolean hasRoom() {
    return !quota.isFull(shard);
  }

  /** Whether work that was let in has turned out far larger than it seemed. */
  public boolean isOverrun() {
    return quota.isOverrun(shard);
  }

  public void take(long bytes) {
    quota.add(shard, bytes);
  }

  public void giveBack(long bytes) {
    quota.add(shard, -bytes);
  }

  /** Has some work run once there is room. Returns what takes it out of the line. */
  public Runnable await(Lines lines, Runnable start) {
    line.add(start);
    lines.add(this);
    return () -> line.remove(start);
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
      Iterator<Runnable> oldest = line.iterator();
      Runnable start = oldest.next();
      oldest.remove();
      start.run();
    }
    return any;
  }
}
