package dev.leasehold.internal.call;

import dev.leasehold.internal.codec.FieldRefusal;
import dev.leasehold.internal.codec.FieldRefusal.Remedy;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.peer.Signature;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What one write does before it fails for a field that this build does not know. The field may be
 * unset, and so new that this member has yet to hear of it. Or another member may know it. Before
 * it fails for setting a held field, it finds out whether any member still lacks that.
 */
final class SecondChance {
  /** The last member that has taken a key for the write. */
  @Nullable Member taker;

  private final WriteCall write;
  private final Set<String> tablesRead = new HashSet<>();
  private boolean refusedByTaker;
  private boolean foundHeld;

  SecondChance(WriteCall write) {
    this.write = write;
  }

  /** Hears that an owner could not run the write. */
  void sentBackBy(@Nullable Member owner) {
    refusedByTaker |= taker != null && taker.equals(owner);
  }

  /**
   * Tells {@code then} whether the write is worth another try.
   *
   * @param procedure null unless other members may have the write's code
   */
  void seek(FieldRefusal refusal, @Nullable Signature procedure, Consumer<Boolean> then) {
    Key key = write.keys.get(refusal.cell);
    String table = Objects.requireNonNullElse(refusal.heldBy, key.table());
    TableSchema schema = write.router.host.keys.table(table).schema;
    if (refusal.remedy == Remedy.PATIENCE) {
      Context context = write.router.context;
      context.timers.set(
          Timer.of(unused -> then.accept(true)), context.now() + Tuning.LONGEST_PAUSE_NANOS);
    } else if (schema != null && refusal.remedy == Remedy.CENSUS) {
      awaitCensus(schema, refusal.fields(), then);
    } else if (schema != null
        && !schema.wasReadFor(refusal.fields(), write.startNanos)
        && tablesRead.add(key.table())) {
      readEntry(schema, refusal.fields(), () -> then.accept(true));
    } else if (procedure != null && refusal.remedy == Remedy.NEWER_BUILD && !refusedByTaker) {
      new BuildSearch(write, key, new HandOver.Need(procedure, refusal.fields()), this, then)
          .start();
    } else {
      then.accept(false);
    }
  }

  /**
   * A write that stays refused is tried once more if its message would then name another member.
   */
  private void awaitCensus(TableSchema schema, String path, Consumer<Boolean> then) {
    if (foundHeld) {
      then.accept(false);
      return;
    }
    Census census = write.router.censuses.of(schema, path);
    census.await(
        verdict -> {
          foundHeld = verdict != Census.Verdict.ALLOWED;
          then.accept(verdict != Census.Verdict.HELD);
        });
  }

  /** A build is in the entry before it writes, so this read finds the field if any build has it. */
  private void readEntry(TableSchema schema, String fields, Runnable then) {
    Router router = write.router;
    int learnt = schema.entriesLearnt();
    Completion<Value> learn =
        Completion.of(
            entry -> {
              if (learnt != schema.entriesLearnt() && !schema.wasReadFor(fields, Long.MAX_VALUE)) {
                // What has been learnt meanwhile may be newer than this.
                readEntry(schema, fields, then);
                return;
              }
              schema.readFor(fields, entry.bare().bytes(), router.context.now());
              then.run();
            },
            then);
    ReadCall read =
        new ReadCall(router, schema.key, router.host.keys.table(schema.key.table()), learn);
    read.admittedNanos = router.context.now();
    router.start(read, read.admittedNanos + Tuning.SLOW_SERVER_NANOS);
  }
}
