package dev.leasehold.internal.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.function.Function;

/**
 * Where a connection's bytes go: straight into its socket, unless a test has put a delay between.
 */
public abstract class Outlet {
  private static volatile Function<SocketChannel, Outlet> maker = Direct::new;

  /** Gives the outlets of all connections that this process makes from now on. */
  public static void use(Function<SocketChannel, Outlet> newMaker) {
    maker = newMaker;
  }

  public static Outlet of(SocketChannel channel) {
    return maker.apply(channel);
  }

  /** Takes all the bytes, or fewer if the socket is full, and returns how many. */
  public abstract int write(ByteBuffer bytes) throws IOException;

  /** Closes the socket. */
  public abstract void close();

  private static final class Direct extends Outlet {
    private final SocketChannel channel;

    Direct(SocketChannel channel) {
      this.channel = channel;
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
      return channel.write(bytes);
    }

    @Override
    public void close() {
      Poller.close(channel);
    }
  }
}
