package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Actor;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.rpc.AddressBook;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.reshape.PlanMessages.Reshape;
import dev.leasehold.server.reshape.Reshaper;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/** The lease leader's part in changes of shape. */
final class ShapeLeader {
  final Rpc rpc;
  private final Env env;
  private final ReplicatedLog<Runnable> log;
  private final List<Reshaper> reshapers = new ArrayList<>();

  ShapeLeader(
      Env env,
      ReplicatedLog<Runnable> log,
      Shape shape,
      AddressBook book,
      Predicate<GroupId> mayGetKeys) {
    this.env = env;
    this.log = log;
    this.rpc = new Rpc(env, book);
    for (Tier tier : Tier.values()) {
      reshapers.add(
          new Reshaper(
                  env,
                  rpc,
                  tier,
                  shape.listed,
                  () -> shape.plan(tier),
                  (plan, then) -> log.append(Shape.entry(tier, plan), then))
              .movingOnlyTo(mayGetKeys));
    }
  }

  void serve(Caller caller, Reshape request) {
    Reshaper reshaper = reshapers.get(request.tier().ordinal());
    if (request.changes().isEmpty()) {
      log.confirm(() -> caller.reply(env, reshaper.progress("")));
    } else if (reshaper.isLogging()) {
      caller.busy(env);
    } else {
      reshaper.change(request.changes(), progress -> caller.reply(env, progress));
    }
  }

  void receive(Address from, Message message) {
    rpc.receive(from, message);
    if (message instanceof MapIs heard) {
      reshapers.get(heard.tier().ordinal()).heard(heard.map());
    }
  }

  /** See {@link Actor#endTurn}. */
  long endTurn() {
    long now = env.clock().nanos();
    long next = Long.MAX_VALUE;
    for (Reshaper reshaper : reshapers) {
      next = Math.min(next, reshaper.run(now));
    }
    return Math.min(next, rpc.endTurn());
  }
}
