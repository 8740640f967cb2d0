package dev.leasehold.internal.rpc;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.store.Call;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Sends calls to one of several servers that are all alike.
 *
 * <p>They are called as a replica group in which every replica claims to lead, so a silent one is
 * left after 100 ms. That scatters the fleet, and batches are larger when it is together. So every
 * few seconds the coordinator is asked which server to use, and calls go back there if it answers.
 */
public final class GatewayRoute {
  private static final long ASK_GAP_NANOS = 5 * Timing.SECOND_NANOS;
  private static final long URGENT_ASK_GAP_NANOS = 250 * Timing.MILLISECOND_NANOS;

  /** Ends the calls of a group that has been replaced. No server replies with an envelope. */
  private static final Message REPLACED = new Probe(0);

  private final Rpc rpc;
  private final ReplicaGroup coordinator;
  private final Message question;
  private final Function<Message, List<Address>> serversIn;
  private final Message trial;

  private List<Address> servers = List.of();
  private @Nullable ReplicaGroup group;
  private @Nullable ReplicaGroup onTrial;
  private @Nullable Call asking;
  private long askedNanos;

  /**
   * Starts looking for the servers.
   *
   * @param question asks the coordinator for them, the preferred one first
   * @param trial a harmless request, whose answer shows that a server works
   */
  public GatewayRoute(
      Rpc rpc,
      List<Address> coordinators,
      Message question,
      Function<Message, List<Address>> serversIn,
      Message trial) {
    this.rpc = rpc;
    this.coordinator = rpc.group(coordinators);
    this.question = question;
    this.serversIn = serversIn;
    this.trial = trial;
    askAfter(0);
  }

  public Call call(Message body, Consumer<Message> reply) {
    askAfter(ASK_GAP_NANOS);
    RoutedCall call = new RoutedCall(body, reply);
    call.send();
    return call;
  }

  private void askAfter(long gapNanos) {
    long now = rpc.env.clock().nanos();
    if (asking == null && (gapNanos == 0 || now - askedNanos >= gapNanos)) {
      askedNanos = now;
      asking = coordinator.call(question, answer -> learn(serversIn.apply(answer)));
    }
  }

  private void learn(List<Address> listed) {
    asking = null;
    if (onTrial != null) {
      onTrial.retire(REPLACED);
      onTrial = null;
    }
    if (listed.isEmpty()) {
      return;
    }
    // One that is missing from the list may be back before the next question, so it is kept.
    if (group == null || !servers.containsAll(listed)) {
      if (group != null) {
        group.retire(REPLACED);
      }
      servers = listed;
      group = rpc.group(listed);
      group.whenSilent(() -> askAfter(URGENT_ASK_GAP_NANOS));
      return;
    }
    ReplicaGroup all = group;
    Address preferred = listed.get(0);
    onTrial = rpc.group(List.of(preferred));
    onTrial.call(
        trial,
        answer -> {
          if (!REPLACED.equals(answer)) {
            all.heardFromLeader(preferred);
          }
        });
  }

  private final class RoutedCall implements Call, Consumer<Message> {
    private final Message body;
    private final Consumer<Message> reply;
    private @Nullable Call sent;
    private boolean cancelled;

    RoutedCall(Message body, Consumer<Message> reply) {
      this.body = body;
      this.reply = reply;
    }

    void send() {
      if (cancelled) {
        return;
      }
      if (group == null) {
        askAfter(URGENT_ASK_GAP_NANOS);
        rpc.afterPause(this::send);
      } else {
        sent = group.call(body, this);
      }
    }

    @Override
    public void accept(Message answer) {
      if (answer instanceof Probe) {
        send();
      } else {
        reply.accept(answer);
      }
    }

    @Override
    public void cancel() {
      cancelled = true;
      if (sent != null) {
        sent.cancel();
      }
    }
  }
}
