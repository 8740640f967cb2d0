package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.shard.NameMessages.CommitIfNew;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.shard.ShardMessages.FindReceipt;
import dev.leasehold.internal.shard.ShardMessages.ReceiptFound;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Store;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** One {@link Store#commitIfNew}. If its server cannot check the names, it looks them up itself. */
final class CheckedCommit implements Call {
  private final RemoteStore store;
  private final Commit commit;
  private final Consumer<Boolean> reply;
  private final List<FindReceipt> lookUps;
  private final List<Call> calls = new ArrayList<>(1);
  private int absent;

  CheckedCommit(RemoteStore store, Commit given, Consumer<Boolean> reply) {
    this.store = store;
    this.commit = withANameFirst(given);
    this.reply = reply;
    lookUps = NameMessages.lookUpsFor(commit);
    send(lookUps.isEmpty() ? new CommitWrites(commit) : new CommitIfNew(commit));
  }

  /** The commit goes to the shard of its first key, which must be able to do the first look-up. */
  private static Commit withANameFirst(Commit commit) {
    List<Commit.Write> writes = new ArrayList<>(commit.writes());
    for (int i = 0; i < writes.size(); i++) {
      if (writes.get(i).archive().stream().anyMatch(receipt -> !receipt.id().generated())) {
        writes.add(0, writes.remove(i));
        break;
      }
    }
    return new Commit(commit.member(), commit.sequence(), commit.showOldMillis(), writes);
  }

  private void send(Message request) {
    calls.add(store.call(commit.writes().get(0).key(), request, this::answered));
  }

  private void answered(Message answer) {
    if (answer instanceof Verdict verdict) {
      reply.accept(verdict.accepted());
      return;
    }
    for (FindReceipt next : lookUps.subList(1, lookUps.size())) {
      calls.add(store.findReceipt(next.key(), next.id(), found -> heard(next, found)));
    }
    heard(lookUps.get(0), ((ReceiptFound) answer).lookup());
  }

  private void heard(FindReceipt lookUp, Store.Lookup found) {
    if (found.receipt() != null || IssueTimes.earliest(lookUp.id()) <= found.horizonMillis()) {
      cancel();
      reply.accept(false);
    } else if (++absent == lookUps.size()) {
      send(new CommitWrites(commit));
    }
  }

  @Override
  public void cancel() {
    calls.forEach(Call::cancel);
  }
}
