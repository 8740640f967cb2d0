package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.shard.ShardMessages.Verdict;
import dev.leasehold.internal.wire.Message;

/** Whom to answer. */
record Caller(Env env, Address address, long call) {
  void reply(Message body) {
    env.send(address, new Reply(call, body));
  }

  void verdict(boolean accepted) {
    reply(new Verdict(accepted));
  }

  void busy() {
    env.send(address, new Busy(call));
  }
}
