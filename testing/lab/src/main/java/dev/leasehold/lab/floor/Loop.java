package dev.leasehold.lab.floor;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One plain NIO thread, which reads every link of its process. */
final class Loop implements Runnable {
  /** What the process does with what it reads. */
  interface Handler {
    void receive(Link link, ByteBuffer frame);

    /** Follows the frames that one wake-up found. */
    default void endRound() throws IOException {}
  }

  private final Selector selector = Selector.open();
  private final Handler handler;
  private final List<Link> unflushed = new ArrayList<>();
  private volatile @Nullable Thread thread;

  Loop(Address own, Handler handler) throws IOException {
    this.handler = handler;
    ServerSocketChannel.open()
        .bind(resolved(own), 1024)
        .configureBlocking(false)
        .register(selector, SelectionKey.OP_ACCEPT);
  }

  private static InetSocketAddress resolved(Address address) {
    return new InetSocketAddress(address.host(), address.port());
  }

  Link dial(Address to) throws IOException {
    Link link = new Link(SocketChannel.open(resolved(to)), selector);
    selector.wakeup();
    return link;
  }

  /** Sends a frame: at once from a caller's thread, and at the end of the round from this one. */
  void send(Link link, ByteBuffer frame) {
    boolean wasEmpty = link.append(frame);
    if (!Thread.currentThread().equals(thread)) {
      link.flush();
    } else if (wasEmpty) {
      unflushed.add(link);
    }
  }

  void flush() {
    unflushed.forEach(Link::flush);
    unflushed.clear();
  }

  @Override
  public void run() {
    thread = Thread.currentThread();
    try {
      while (!Thread.currentThread().isInterrupted()) {
        selector.select(this::serve);
        handler.endRound();
        flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void serve(SelectionKey key) {
    try {
      if (key.attachment() instanceof Link link) {
        if (key.isWritable()) {
          link.flush();
        }
        link.read(handler);
      } else {
        var unused = new Link(((ServerSocketChannel) key.channel()).accept(), selector);
      }
    } catch (IOException otherSideHasEnded) {
      key.cancel();
    }
  }
}
