package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.rpc.Busy;
import dev.leasehold.internal.rpc.Reply;
import dev.leasehold.internal.wire.Message;

/** Whom to answer. */
public record Caller(Address address, long call) {
  public void reply(Env env, Message body) {
    env.send(address, new Reply(call, body));
  }

  public void busy(Env env) {
    env.send(address, new Busy(call));
  }
}
