package dev.leasehold.internal.net;

import dev.leasehold.Security;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What a {@link Node} is bound with. By default it does not listen, and knows no cluster. */
public final class NodeSettings {
  final String name;
  final Message.Reader reader;
  @Nullable Address listen;
  @Nullable Address advertised;
  String clusterId = Hello.NO_CLUSTER;
  Set<Address> aliases = Set.of();
  boolean admitsNewcomers;
  boolean sharesPort;
  @Nullable Supplier<@Nullable Address> relayTarget;
  @Nullable Supplier<List<String>> problems;
  boolean batchesPolls = true;
  Security security = Security.loopbackOnly();
  Consumer<Throwable> onFailure = failure -> {};
  long halfReadBytes = Math.max(8 << 20, Runtime.getRuntime().maxMemory() / 32);
  long sweepNanos = 1000 * Timing.MILLISECOND_NANOS;

  /** A process below this level is refused. */
  Level oldestLevel = Level.OLDEST;

  /**
   * Starts the settings of one node.
   *
   * @param name names the node's thread
   * @param reader reads every message that the node may get
   */
  public NodeSettings(String name, Message.Reader reader) {
    this.name = name;
    this.reader = reader.or(ProblemMessages.READER);
  }

  /** Sets what the node tells {@code status}, in place of only its own detours. */
  public NodeSettings problems(Supplier<List<String>> sentences) {
    problems = sentences;
    return this;
  }

  /** Listens on this address. Port 0 stands for any free port. */
  public NodeSettings listen(Address address) {
    listen = address;
    return this;
  }

  /**
   * Sets the address that others dial, or null for the one listened on. Port 0 stands for the port
   * listened on.
   */
  public NodeSettings advertise(@Nullable Address address) {
    advertised = address;
    return this;
  }

  /** Sets the cluster, if it is known already; see also {@link Node#setClusterId}. */
  public NodeSettings clusterId(String id) {
    clusterId = id;
    return this;
  }

  /**
   * Lets any process answer at these addresses. At every other, the one that answers must call
   * itself by the address that was dialled.
   */
  public NodeSettings aliases(Collection<Address> addresses) {
    aliases = Set.copyOf(addresses);
    return this;
  }

  /** Admits nodes that know no cluster id yet: members that are joining, and operators' tools. */
  public NodeSettings admitNewcomers() {
    admitsNewcomers = true;
    return this;
  }

  /**
   * Lets this process's nodes that listen on a {@linkplain Address#named named} address use the
   * port.
   */
  public NodeSettings sharePort() {
    sharesPort = true;
    return this;
  }

  /**
   * Makes the node a {@link Relay}. It must {@linkplain #sharePort share its port}, or be named.
   *
   * @param leader is asked on the node's thread, and gives null unless the node follows a leader
   */
  public NodeSettings relayTo(Supplier<@Nullable Address> leader) {
    relayTarget = leader;
    return this;
  }

  /** Has the node read each message as it comes: {@link BusyPolling}, not {@link PollBatching}. */
  public NodeSettings readAtOnce() {
    batchesPolls = false;
    return this;
  }

  public NodeSettings security(Security value) {
    security = value;
    return this;
  }

  /** Is told, on the node's thread, of whatever the actor or a task throws. The node runs on. */
  public NodeSettings onFailure(Consumer<Throwable> callback) {
    onFailure = callback;
    return this;
  }
}
