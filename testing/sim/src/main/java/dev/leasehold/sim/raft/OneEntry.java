package dev.leasehold.sim.raft;

import com.alipay.sofa.jraft.Closure;
import com.alipay.sofa.jraft.Iterator;
import com.alipay.sofa.jraft.Status;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A committed entry, as a state machine takes it. */
final class OneEntry implements Iterator {
  private final long index;
  private final RaftDisk.Entry entry;
  private final @Nullable Closure proposal;
  private boolean taken;

  OneEntry(long index, RaftDisk.Entry entry, @Nullable Closure proposal) {
    this.index = index;
    this.entry = entry;
    this.proposal = proposal;
  }

  @Override
  public boolean hasNext() {
    return !taken;
  }

  @Override
  public ByteBuffer next() {
    taken = true;
    return getData();
  }

  @Override
  public ByteBuffer getData() {
    return ByteBuffer.wrap(entry.data().toByteArray());
  }

  @Override
  public long getIndex() {
    return index;
  }

  @Override
  public long getTerm() {
    return entry.term();
  }

  @Override
  public @Nullable Closure done() {
    return proposal;
  }

  @Override
  public void setAutoCommitPerLog(boolean each) {
    throw unused();
  }

  @Override
  public boolean commit() {
    throw unused();
  }

  @Override
  public void commitAndSnapshotSync(Closure done) {
    throw unused();
  }

  @Override
  public void setErrorAndRollback(long count, Status status) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("No role's host calls this");
  }
}
