package dev.leasehold.sim.raft;

import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one replica has stored. */
public final class RaftDisk {
  final List<Entry> log = new ArrayList<>();
  long term;
  @Nullable PeerId vote;
  private boolean refilling;

  /** A role's entry, or with {@code peers} a list of replicas. */
  record Entry(long term, ByteString data, List<PeerId> peers, List<PeerId> oldPeers) {
    boolean listsReplicas() {
      return !peers.isEmpty();
    }
  }

  public RaftDisk copy() {
    RaftDisk copy = new RaftDisk();
    copy.log.addAll(log);
    copy.term = term;
    copy.vote = vote;
    copy.refilling = refilling;
    return copy;
  }

  public long term() {
    return term;
  }

  public long lastIndex() {
    return log.size();
  }

  public boolean isRefilling() {
    return refilling;
  }

  public void setRefilling(boolean is) {
    refilling = is;
  }

  Entry get(long index) {
    return log.get(Math.toIntExact(index - 1));
  }

  long termAt(long index) {
    return index == 0 || index > lastIndex() ? 0 : get(index).term;
  }

  public LogId lastId() {
    return new LogId(lastIndex(), termAt(lastIndex()));
  }
}
