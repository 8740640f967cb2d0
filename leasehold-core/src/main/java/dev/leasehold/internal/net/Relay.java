package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.socket.Dial;
import dev.leasehold.internal.socket.Poller;
import dev.leasehold.internal.socket.Splice;
import java.io.IOException;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A follower's side of a {@link Detour}: it joins a caller's socket to a new one to its leader, and
 * to nobody else. It reads none of the bytes. TLS and the greeting run from end to end, so the
 * leader admits just whom it would admit directly.
 */
final class Relay {
  /** Anybody may call. Once the leader has answered, its own {@link Lobby} is the bound. */
  private static final int MOST_UNANSWERED = 256;

  private static final long LOOK_NANOS = 5 * Timing.SECOND_NANOS;

  /** Ten minutes. If either end were alive, it would have closed a link so idle. */
  private static final int IDLE_LOOKS = 120;

  private final Poller poller;
  private final Sockets sockets;
  private final Supplier<@Nullable Address> leader;
  private final Set<Splice> unanswered = new HashSet<>();
  private int dialling;

  Relay(Poller poller, Sockets sockets, Supplier<@Nullable Address> leader) {
    this.poller = poller;
    this.sockets = sockets;
    this.leader = leader;
  }

  /** Returns the address, on a follower's {@link SharedPort}, that leads to its leader. */
  static Address at(Address follower) {
    return follower.named(follower.name() + ">leader");
  }

  void take(SocketChannel caller) {
    Lobby.leave(caller);
    Address target = leader.get();
    unanswered.removeIf(splice -> splice.answeredBytes() > 0 || !splice.isOpen());
    if (target == null || dialling + unanswered.size() >= MOST_UNANSWERED) {
      Poller.close(caller);
      return;
    }
    dialling++;
    sockets.dial(
        target,
        0,
        0,
        new Dial.Outcome() {
          @Override
          public void connected(SocketChannel channel) {
            try {
              Splice splice = new Splice(poller, caller, channel);
              dialling--;
              unanswered.add(splice);
              closeOnceIdle(splice, 0, 1);
            } catch (IOException e) {
              Poller.close(channel);
              failed(e);
            }
          }

          @Override
          public void failed(Throwable cause) {
            dialling--;
            Poller.close(caller);
          }
        });
  }

  private void closeOnceIdle(Splice splice, long answeredBytes, int looksLeft) {
    poller.after(
        LOOK_NANOS,
        () -> {
          unanswered.remove(splice);
          int left = splice.answeredBytes() > answeredBytes ? IDLE_LOOKS : looksLeft - 1;
          if (left > 0 && splice.isOpen()) {
            closeOnceIdle(splice, splice.answeredBytes(), left);
          } else {
            splice.close();
          }
        });
  }
}
