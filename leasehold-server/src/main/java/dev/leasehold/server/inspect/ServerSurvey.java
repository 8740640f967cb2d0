package dev.leasehold.server.inspect;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.replication.ServerFacts;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Asks every server of a cluster file for its {@link ServerFacts}. Calls block. */
public final class ServerSurvey implements AutoCloseable {
  private final ClusterFile cluster;
  private final Calls calls;

  public ServerSurvey(ClusterFile cluster) {
    this.cluster = cluster;
    this.calls = new Calls(cluster);
  }

  /** Returns the facts of those that answer within a few seconds, in the file's order. */
  public Map<Address, ServerFacts> ask() {
    Map<Address, Calls.Pending> asked = new LinkedHashMap<>();
    for (Address server : cluster.servers()) {
      asked.put(
          server,
          calls.members(server.toString(), List.of(server), new AskFacts(), Calls.PATIENCE));
    }
    Map<Address, ServerFacts> answers = new LinkedHashMap<>();
    asked.forEach(
        (server, pending) -> {
          try {
            ServerFacts.in(pending.await(Message.class))
                .ifPresent(facts -> answers.put(server, facts));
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
