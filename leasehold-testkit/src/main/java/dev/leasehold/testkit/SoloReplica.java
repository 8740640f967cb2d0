package dev.leasehold.testkit;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.server.replication.ReplicatedLog;
import dev.leasehold.server.replication.Role;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A replica group of one, with no disk: it always leads, and an entry commits in the next turn. */
final class SoloReplica<T> implements ReplicatedLog<T>, AutoCloseable {
  private final Node node;
  private @Nullable Role<T> role;
  private long lastIndex;

  SoloReplica(NodeSettings settings) {
    node = Node.bind(settings.listen(new Address("127.0.0.1", 0)));
  }

  Env env() {
    return node.env();
  }

  void start(Role<T> started) {
    role = started;
    env().execute(started::startedLeading);
    node.start(started);
  }

  @Override
  public void append(byte[] entry, @Nullable T attachment) {
    env().execute(() -> Objects.requireNonNull(role).apply(++lastIndex, entry, attachment));
  }

  @Override
  public void confirm(Runnable then) {
    env().execute(then);
  }

  @Override
  public Address leader() {
    return env().self();
  }

  @Override
  public List<Address> replicas() {
    return List.of(env().self());
  }

  @Override
  public void close() {
    node.abort();
    if (role != null) {
      role.close();
    }
  }
}
