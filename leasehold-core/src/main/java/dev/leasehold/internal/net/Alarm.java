package dev.leasehold.internal.net;

import java.io.IOException;
import java.net.ProtocolFamily;
import java.nio.channels.DatagramChannel;
import java.nio.channels.Pipe;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.channels.spi.AbstractSelector;
import java.nio.channels.spi.SelectorProvider;
import org.jspecify.annotations.Nullable;

/**
 * Wakes an event loop through the selector that it opened. Netty's own wake-up is followed by a
 * second one, which costs three more system calls.
 */
final class Alarm extends SelectorProvider {
  private final SelectorProvider system = provider();
  private volatile @Nullable Selector selector;

  void ring() {
    Selector current = selector;
    if (current != null) {
      current.wakeup();
    }
  }

  @Override
  public AbstractSelector openSelector() throws IOException {
    AbstractSelector opened = system.openSelector();
    selector = opened;
    return opened;
  }

  @Override
  public DatagramChannel openDatagramChannel() throws IOException {
    return system.openDatagramChannel();
  }

  @Override
  public DatagramChannel openDatagramChannel(ProtocolFamily family) throws IOException {
    return system.openDatagramChannel(family);
  }

  @Override
  public Pipe openPipe() throws IOException {
    return system.openPipe();
  }

  @Override
  public ServerSocketChannel openServerSocketChannel() throws IOException {
    return system.openServerSocketChannel();
  }

  @Override
  public SocketChannel openSocketChannel() throws IOException {
    return system.openSocketChannel();
  }
}
