package dev.leasehold.internal.socket;

import dev.leasehold.internal.protocol.Timing;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/**
 * Connects to a host, at whichever of its addresses answers first. The next address is tried when
 * one fails, or beside it if it is slow, since a machine that is down may not answer at all.
 */
public final class Dial {
  private static final long HEAD_START_NANOS = 200 * Timing.MILLISECOND_NANOS;
  private static final long PATIENCE_NANOS = 5 * Timing.SECOND_NANOS;

  /** An address that needs no look-up, and so must not wait behind one that hangs. */
  private static final Pattern LITERAL = Pattern.compile("[0-9]+(\\.[0-9]+){3}|.*:.*");

  /** Hears once how a dial ended. */
  public interface Outcome {
    void connected(SocketChannel channel);

    void failed(Throwable cause);
  }

  private final Poller poller;
  private final Outcome outcome;
  private final ArrayDeque<InetSocketAddress> untried;
  private final List<SocketChannel> trying = new ArrayList<>();
  private boolean ended;

  private Dial(Poller poller, List<InetSocketAddress> addresses, Outcome outcome) {
    this.poller = poller;
    this.outcome = outcome;
    this.untried = new ArrayDeque<>(addresses);
  }

  /** Tries the addresses, of which there is one at least, in their order. */
  public static Dial start(Poller poller, List<InetSocketAddress> addresses, Outcome outcome) {
    Dial dial = new Dial(poller, addresses, outcome);
    dial.tryNext();
    poller.after(PATIENCE_NANOS, () -> dial.fail(new IOException("it did not answer in time")));
    return dial;
  }

  /** Whether it waits for a host's answer. */
  public boolean isConnecting() {
    return trying.stream().anyMatch(SocketChannel::isConnectionPending);
  }

  /** Whether a host is an IP address, and not a name. */
  public static boolean isLiteral(String host) {
    return LITERAL.matcher(host).matches();
  }

  /** Returns all of a host's addresses, or none if it is unknown. It may block. */
  public static List<InetAddress> addressesOf(String host) {
    try {
      return List.of(InetAddress.getAllByName(host));
    } catch (UnknownHostException e) {
      return List.of();
    }
  }

  private void tryNext() {
    InetSocketAddress address = untried.poll();
    if (ended || address == null) {
      return;
    }
    try {
      SocketChannel channel = SocketChannel.open();
      trying.add(channel);
      connect(channel, address);
    } catch (IOException e) {
      attemptFailed(e);
    }
  }

  private void connect(SocketChannel channel, InetSocketAddress address) {
    try {
      poller.register(channel, SelectionKey.OP_CONNECT, operations -> finish(channel));
      if (channel.connect(address)) {
        finish(channel);
      } else if (!untried.isEmpty()) {
        poller.after(HEAD_START_NANOS, this::tryNext);
      }
    } catch (IOException | UnsupportedAddressTypeException e) {
      drop(channel, e);
    }
  }

  private void finish(SocketChannel channel) {
    try {
      if (channel.finishConnect()) {
        trying.remove(channel);
        end();
        outcome.connected(channel);
      }
    } catch (IOException e) {
      drop(channel, e);
    }
  }

  private void drop(SocketChannel channel, Exception cause) {
    trying.remove(channel);
    Poller.close(channel);
    attemptFailed(cause);
  }

  private void attemptFailed(Exception cause) {
    if (!untried.isEmpty()) {
      tryNext();
    } else if (trying.isEmpty()) {
      fail(cause);
    }
  }

  private void fail(Exception cause) {
    if (!ended) {
      end();
      outcome.failed(cause);
    }
  }

  private void end() {
    ended = true;
    trying.forEach(Poller::close);
  }
}
