package dev.leasehold.internal.call;

import dev.leasehold.internal.call.PendingCall.Step;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Timer;
import dev.leasehold.internal.member.Tuning;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds back a table's writes and watches until its entry has admitted this build, and ends all of
 * its calls if it has not. That happens only if opening the table could not wait for the entry.
 */
final class SchemaChecks extends Timer {
  private final Router router;
  private final Context context;
  private List<PendingCall> held = new ArrayList<>();

  SchemaChecks(Router router) {
    this.router = router;
    context = router.context;
  }

  /** Makes a call's first attempt, now or once its tables allow it. */
  void attempt(PendingCall call) {
    if (awaited(call) == null) {
      call.attempt();
    } else {
      call.await(Step.AWAITS_SCHEMA);
      held.add(call);
      context.timers.setBy(this, context.now() + Tuning.FIRST_PAUSE_NANOS);
    }
  }

  private @Nullable TableSchema awaited(PendingCall call) {
    if (call instanceof WriteCall write) {
      TableSchema schema = null;
      for (int i = 0; schema == null && i < write.keys.size(); i++) {
        schema = awaited(write.keys.get(i));
      }
      return schema;
    }
    TableSchema schema = awaited(call.key);
    boolean watches = call instanceof ReadCall read && read.isForWatch();
    return schema != null && (watches || schema.refusal() != null) ? schema : null;
  }

  private @Nullable TableSchema awaited(Key key) {
    TableSchema schema = router.host.keys.table(key.table()).schema;
    return schema == null || schema.isAdmitted() ? null : schema;
  }

  @Override
  protected void due(long nowNanos) {
    List<PendingCall> calls = held;
    held = new ArrayList<>();
    for (PendingCall call : calls) {
      if (call.hasEnded()) {
        continue;
      }
      TableSchema schema = awaited(call);
      String refusal = schema == null ? null : schema.refusal();
      if (refusal != null) {
        router.giveUp(call, refusal);
      } else if (schema != null && nowNanos >= Router.startByNanos(call)) {
        router.giveUp(
            call,
            "The call on %s timed out waiting for %s, against which this build's fields are checked"
                .formatted(call.key, schema.key));
      } else {
        call.goOnFrom(Step.AWAITS_SCHEMA);
        attempt(call);
      }
    }
  }
}
