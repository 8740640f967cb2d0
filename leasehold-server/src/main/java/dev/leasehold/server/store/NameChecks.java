package dev.leasehold.server.store;

import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.shard.ShardMessages.CommitWrites;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.SpanMessages.Prepare;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Checks the {@link Attachment.NewNames} of a commit's writes to this shard, and takes them off,
 * before the leader proposes it. Those of other shards' writes travel on with their parts.
 *
 * <p>The leader must know each key's receipts up to the version that the write follows. Any later
 * commit makes the write unfit. So the answer still holds when the step is applied, and neither the
 * log nor the other replicas have a part in it.
 */
final class NameChecks {
  /** The probes are only counted, and a commit with one name can hold megabytes. */
  private static final long MOST_WAITING_BYTES = 64 << 20;

  private final ShardState state;
  private final Archive archive;
  private final ReceiptProbes probes;
  private final Leading leading;
  private List<Check> due = new ArrayList<>();
  private long waitingBytes;

  /** Whether this leader has applied all that earlier ones committed. */
  private boolean isCaughtUp;

  NameChecks(ShardState state, Archive archive, ReceiptProbes probes, Leading leading) {
    this.state = state;
    this.archive = archive;
    this.probes = probes;
    this.leading = leading;
  }

  /** See {@link Leading.Screen}. */
  boolean putsOff(Caller caller, Message request, Consumer<Message> again) {
    Commit commit =
        request instanceof CommitWrites plain
            ? plain.commit()
            : request instanceof Prepare prepare ? prepare.part() : null;
    if (commit == null || !hasOwnNames(commit)) {
      return false;
    }
    long bytes = Attempts.bytesIn(commit);
    if (waitingBytes >= MOST_WAITING_BYTES) {
      caller.busy();
    } else if (!isCaughtUp) {
      waitingBytes += bytes;
      leading.proposals.propose(
          Steps.Tick.BARRIER,
          outcome -> {
            waitingBytes -= bytes;
            isCaughtUp = true;
            again.accept(request);
          });
    } else if (archive.isPreparing() || probes.isFull()) {
      caller.busy();
    } else {
      waitingBytes += bytes;
      due.add(
          new Check(
              commit,
              checked -> {
                waitingBytes -= bytes;
                if (checked == null) {
                  caller.verdict(false);
                } else if (request instanceof Prepare prepare) {
                  again.accept(new Prepare(prepare.attempt(), checked));
                } else {
                  again.accept(new CommitWrites(checked));
                }
              }));
    }
    return true;
  }

  /** The probes must be flushed next, so that they see the same records as the checks have. */
  void endTurn() {
    while (!due.isEmpty()) {
      List<Check> all = due;
      due = new ArrayList<>();
      state.lookahead.withHeads(all, check -> check.commit, Check::begin);
    }
  }

  private boolean hasOwnNames(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      if (ownNames(commit.writes().get(i)) != null) {
        return true;
      }
    }
    return false;
  }

  private Attachment.@Nullable NewNames ownNames(Commit.Write write) {
    Attachment.NewNames names = write.newNames();
    return names != null && state.holdings.serves(write.key()) ? names : null;
  }

  private static Commit.Write without(Attachment names, Commit.Write write) {
    List<Attachment> others = List.of();
    if (write.attachments().size() > 1) {
      others = new ArrayList<>(write.attachments());
      others.remove(names);
    }
    return write.withOnly(others);
  }

  /** The check of one commit. */
  private final class Check implements ReceiptProbes.Listener {
    private final Commit commit;
    private final Consumer<@Nullable Commit> then;
    private final List<Commit.Write> checked;

    /** The writes of the attempts that have locked some of its keys. */
    private final Map<Attempt, Map<Key, Commit.Write>> prepared = new HashMap<>();

    private int probesLeft;
    private boolean isRejected;

    /** {@code then} gets the commit without its checked names, or null if it is rejected. */
    Check(Commit commit, Consumer<@Nullable Commit> then) {
      this.commit = commit;
      this.then = then;
      checked = new ArrayList<>(commit.writes().size());
    }

    void begin() {
      long horizonMillis = leading.time.horizonMillis();
      for (Commit.Write write : commit.writes()) {
        Attachment.NewNames names = ownNames(write);
        checked.add(names == null ? write : without(names, write));
        if (names != null && !isRejected) {
          begin(write, names.ids(), horizonMillis);
        }
      }
      if (probesLeft == 0) {
        end();
      }
    }

    private void begin(Commit.Write write, List<RequestId> ids, long horizonMillis) {
      long missing = missingBefore(write);
      if (missing < 0) {
        return;
      }
      // The commit before may have been acknowledged while it is only prepared here.
      Commit.Write before = preparedBefore(write);
      Set<String> used = before == null ? Set.of() : namesIn(before);
      isRejected = before == null && missing > 0;
      for (int i = 0; i < ids.size() && !isRejected; i++) {
        RequestId id = ids.get(i);
        isRejected = IssueTimes.earliest(id) <= horizonMillis || used.contains(id.name());
        probesLeft++;
        probes.add(write.key(), id, this);
      }
    }

    /**
     * Returns how many of the commits that it follows have not been applied here. If that is
     * negative, the write never fits. It may be a resend, which would find its own names.
     */
    private long missingBefore(Commit.Write write) {
      Head head = state.rows.head(write.key());
      return head == null ? 0 : write.row().version() - 1 - state.rows.versionOf(write.key(), head);
    }

    private Commit.@Nullable Write preparedBefore(Commit.Write write) {
      Attempt lock = state.lockOn(write.key());
      Commit.Write locked =
          lock == null ? null : prepared.computeIfAbsent(lock, this::writesOf).get(write.key());
      return locked != null && locked.row().version() == write.row().version() - 1 ? locked : null;
    }

    private Map<Key, Commit.Write> writesOf(Attempt attempt) {
      Map<Key, Commit.Write> writes = new HashMap<>();
      // A key's delivery comes after its write.
      Objects.requireNonNull(state.summary.prepared.get(attempt))
          .writes()
          .forEach(write -> writes.putIfAbsent(write.key(), write));
      return writes;
    }

    private static Set<String> namesIn(Commit.Write write) {
      Set<String> names = new HashSet<>();
      write.archive().forEach(receipt -> names.add(receipt.id().name()));
      return names;
    }

    @Override
    public void probed(Key key, RequestId id, boolean mayExist, long tookNanos) {
      if (!leading.isCurrent.getAsBoolean()) {
        return;
      }
      isRejected = isRejected || (mayExist && isUsed(key, id));
      if (--probesLeft == 0) {
        end();
      }
    }

    /** An earlier copy of this commit may have landed meanwhile, and the key may have left. */
    private boolean isUsed(Key key, RequestId id) {
      if (!state.holdings.serves(key)) {
        return true;
      }
      return archive.find(key, id, state.summary.horizonMillis) != null
          && commit.writes().stream()
              .anyMatch(
                  write ->
                      write.key().equals(key)
                          && write.newNames() != null
                          && missingBefore(write) >= 0);
    }

    private void end() {
      then.accept(isRejected ? null : commit.withOnly(checked));
    }
  }
}
