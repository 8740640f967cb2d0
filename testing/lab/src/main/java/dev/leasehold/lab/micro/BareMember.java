package dev.leasehold.lab.micro;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.lease.Directory;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.lease.Directory.Terms;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.lease.LeaseKeeper;
import dev.leasehold.internal.lease.Membership;
import dev.leasehold.internal.net.Node;
import dev.leasehold.internal.net.NodeSettings;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A member with a lease and a directory client, but no cache and no store. */
final class BareMember implements Membership {
  final CompletableFuture<Member> joined = new CompletableFuture<>();
  final LeaseKeeper keeper;
  private final Node keeperNode;
  private final Node node;
  private final Rpc rpc;
  private @Nullable Directory directory;

  BareMember(List<Address> coordinators, Security security) {
    Message.Reader reader = Envelopes.reader(CoordinatorMessages.READER);
    keeperNode = Node.bind(new NodeSettings("keeper", reader).security(security));
    node =
        Node.bind(
            new NodeSettings("member", reader)
                .security(security)
                .listen(new Address("127.0.0.1", 0)));
    rpc = new Rpc(node.env());
    keeper = new LeaseKeeper(keeperNode.env(), coordinators, node.env().self(), this);
    node.start(rpc);
    keeperNode.start(keeper);
  }

  /** Makes {@code count} acquires, of which {@code window} are open at a time. */
  CompletableFuture<Void> acquire(
      int count, int window, IntFunction<Key> keys, IntFunction<Terms> terms) {
    CompletableFuture<Void> done = new CompletableFuture<>();
    class Run implements Runnable, Consumer<Placement> {
      private int asked;
      private int answered;

      @Override
      public void run() {
        for (; asked < count && asked - answered < window; asked++) {
          Objects.requireNonNull(directory).acquire(keys.apply(asked), terms.apply(asked), this);
        }
        if (answered == count) {
          done.complete(null);
        }
      }

      @Override
      public void accept(Placement placement) {
        answered++;
        run();
      }
    }
    node.env().execute(new Run());
    return done;
  }

  /** Stops as a crash would. */
  void kill() {
    keeperNode.abort();
    node.abort();
  }

  @Override
  public void joined(Lease lease, Layout layout) {
    node.setClusterId(layout.clusterId());
    node.env()
        .execute(
            () -> {
              directory = new Directory(rpc, layout, lease.member(), (key, epoch) -> {});
              joined.complete(lease.member());
            });
  }

  @Override
  public void renewed(Lease lease) {}

  @Override
  public void expired(Lease lease) {}

  @Override
  public boolean working() {
    return true;
  }
}
