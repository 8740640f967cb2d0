package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.GatewayMessages.AskFollowed;
import dev.leasehold.internal.lease.GatewayMessages.Followed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Asks every server of a cluster file what it knows. Calls block. */
public final class ServerSurvey implements AutoCloseable {
  private final ClusterFile cluster;
  private final Calls calls;

  public ServerSurvey(ClusterFile cluster) {
    this.cluster = cluster;
    this.calls = new Calls(cluster);
  }

  /** Returns the facts of those that answer within a few seconds, in the file's order. */
  public Map<Address, ServerFacts> ask() {
    return ask(cluster.servers(), new AskFacts(), ServerFacts::in);
  }

  /** Returns the generation that each gateway which answers has seen run, or 0 if it names none. */
  public Map<Address, Integer> askGateways() {
    return ask(
        cluster.gateways(),
        new AskFollowed(),
        answer -> Optional.of(((Followed) answer).generation()));
  }

  private <T> Map<Address, T> ask(
      List<Address> servers, Message question, Function<Message, Optional<T>> read) {
    Map<Address, Calls.Pending> asked = new LinkedHashMap<>();
    for (Address server : servers) {
      asked.put(
          server, calls.members(server.toString(), List.of(server), question, Calls.PATIENCE));
    }
    Map<Address, T> answers = new LinkedHashMap<>();
    asked.forEach(
        (server, pending) -> {
          try {
            read.apply(pending.await(Message.class)).ifPresent(said -> answers.put(server, said));
          } catch (IOException silent) {
            // The caller sees who is missing.
          }
        });
    return answers;
  }

  /** Sends a message that has no answer. */
  public void tell(Address server, Message message) {
    calls.tell(List.of(server), message);
  }

  @Override
  public void close() {
    calls.close();
  }
}
