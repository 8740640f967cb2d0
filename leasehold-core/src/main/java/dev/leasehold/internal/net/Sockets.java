package dev.leasehold.internal.net;

import dev.leasehold.internal.actor.Address;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.AttributeKey;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** Opens a node's sockets: listening, looking names up, dialling, and TLS. */
@SuppressWarnings("FutureReturnValueIgnored") // Each outcome is passed on by a listener.
final class Sockets {
  /**
   * Chunks of 512 KiB, since a machine may run 1,000 processes that each keep one or two. Only TLS
   * uses the heap's arenas: it takes 16 KiB for each record, however small.
   */
  static final PooledByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 4, 4, 8192, 6, 16, 0, false);

  private static final Executor RESOLVER = pool("leasehold-resolver");

  /** A TLS handshake takes milliseconds of CPU, and many come at once after a leader changes. */
  private static final Executor HANDSHAKES = pool("leasehold-handshake");

  private static final AttributeKey<Link> LINK = AttributeKey.valueOf(Link.class, "link");
  private static final int BACKLOG = 4096;
  private static final String NEEDS_SECURITY =
      " is not a loopback address, so it needs TLS, or plaintext asked for by name";

  private final NodeSettings settings;
  private final EventLoop loop;
  private @Nullable Switchboard board;
  private @Nullable Channel listener;
  private long certificateNanos;

  Sockets(NodeSettings settings, EventLoop loop) {
    this.settings = settings;
    this.loop = loop;
  }

  /** Its queue holds one task at most for each connection, and its threads end when idle. */
  private static Executor pool(String name) {
    ThreadPoolExecutor pool =
        new ThreadPoolExecutor(
            3,
            3,
            1,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            new DefaultThreadFactory(name, true));
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }

  /** Binds, and returns the address that others dial. Nobody is accepted before {@link #open}. */
  Address listen(Address listen) {
    InetSocketAddress local = new InetSocketAddress(listen.host(), listen.port());
    if (local.isUnresolved()) {
      throw new IllegalArgumentException("Cannot listen on " + listen + ": the host is unknown");
    }
    if (!settings.security.allows(local.getAddress())) {
      throw new IllegalArgumentException(listen + NEEDS_SECURITY);
    }
    Address advertised = settings.advertised;
    if (advertised == null && local.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "Others cannot dial " + listen + ", so set the address to advertise as well");
    }
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(NioServerSocketChannel::new)
            .option(ChannelOption.SO_BACKLOG, BACKLOG)
            .option(ChannelOption.AUTO_READ, false)
            .childHandler(initializer(null))
            .bind(local)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new UncheckedIOException(
          "Cannot listen on " + listen + ": " + describe(bound.cause()),
          new IOException(bound.cause()));
    }
    listener = bound.channel();
    int port = ((InetSocketAddress) bound.channel().localAddress()).getPort();
    return advertised == null
        ? new Address(listen.host(), port)
        : new Address(advertised.host(), advertised.port() == 0 ? port : advertised.port());
  }

  void open(Switchboard switchboard) {
    board = switchboard;
    if (listener != null) {
      listener.config().setAutoRead(true);
    }
  }

  /** Has the certificate looked at, so that its end is warned of even if nobody connects. */
  void watchCertificate(long nowNanos) {
    if (nowNanos >= certificateNanos) {
      certificateNanos = nowNanos + TimeUnit.MINUTES.toNanos(1);
      var unused = settings.security.certificateExpiry();
    }
  }

  void stopListening() {
    if (listener != null) {
      listener.close();
    }
  }

  /** Dials after a pause. Once there is a {@link Link}, a failure goes to it instead. */
  void dial(Address to, long pauseNanos, Consumer<Throwable> failed) {
    loop.schedule(() -> resolve(to, failed), Math.max(0, pauseNanos), TimeUnit.NANOSECONDS);
  }

  private void resolve(Address to, Consumer<Throwable> failed) {
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(to.host());
    if (to.port() == 0) {
      failed.accept(new IOException("it does not listen, and its connection is gone"));
    } else if (literal != null) {
      connect(to, new InetSocketAddress(literal, to.port()), failed);
    } else {
      CompletableFuture.supplyAsync(() -> new InetSocketAddress(to.host(), to.port()), RESOLVER)
          .thenAcceptAsync(remote -> connect(to, remote, failed), loop);
    }
  }

  private void connect(Address to, InetSocketAddress remote, Consumer<Throwable> failed) {
    if (remote.isUnresolved()) {
      failed.accept(new UnknownHostException("the host is unknown"));
    } else if (!settings.security.allows(remote.getAddress())) {
      failed.accept(new RefusedConnection(to + NEEDS_SECURITY));
    } else {
      ChannelFuture connecting =
          new Bootstrap()
              .group(loop)
              .channelFactory(NioSocketChannel::new)
              .disableResolver()
              .handler(initializer(to))
              .connect(remote);
      // A channel that failed to connect may have lost its handlers before the listener runs.
      connecting.addListener(
          done -> {
            if (!done.isSuccess()) {
              Link link = connecting.channel().attr(LINK).get();
              Consumer<Throwable> report = link == null ? failed : link::fail;
              report.accept(done.cause());
            }
          });
    }
  }

  private ChannelInitializer<Channel> initializer(@Nullable Address dialled) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        Switchboard owner = Objects.requireNonNull(board);
        channel.config().setAllocator(ALLOCATOR);
        Link link = new Link(owner, channel, settings.reader, dialled);
        settings
            .security
            .sslContext()
            .ifPresent(context -> channel.pipeline().addLast(tls(context, dialled != null)));
        channel.pipeline().addLast(link);
        channel.attr(LINK).set(link);
        owner.add(link);
      }
    };
  }

  private static SslHandler tls(SSLContext context, boolean dialling) {
    SSLEngine engine = context.createSSLEngine();
    engine.setUseClientMode(dialling);
    engine.setNeedClientAuth(true);
    engine.setEnabledProtocols(new String[] {"TLSv1.3"});
    return new SslHandler(engine, HANDSHAKES);
  }

  static String describe(Throwable cause) {
    return cause instanceof NotSslRecordException
        ? "this process uses TLS, and the other end does not"
        : Objects.requireNonNullElse(cause.getMessage(), cause.getClass().getSimpleName());
  }
}
