package dev.leasehold.http;

import dev.leasehold.Leasehold;
import dev.leasehold.Security;
import dev.leasehold.Table;
import dev.leasehold.internal.access.TokenTable;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.log.Logs;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;

/**
 * Serves a member's tables and procedures over HTTP and JSON, to the clients that have a token.
 *
 * <pre>{@code
 * LeaseholdHttp http = LeaseholdHttp.start(leasehold, "127.0.0.1:7480");
 * }</pre>
 *
 * <p>It serves every table that the member has opened or opens later, and every registered
 * procedure, but allows nothing until a token grants it. Close it before the member. Its OpenAPI
 * document, at {@code /v1/openapi.json}, describes the calls and their failures.
 *
 * <p>It speaks HTTP/1.1, on Netty 4.1 or 4.2. A member's own {@link dev.leasehold.Limits} hold, and
 * these:
 *
 * <ul>
 *   <li>A body may have 6 MiB (413), and be 100 levels deep (400). The first line may have 8 KiB,
 *       and the headers 16 KiB (431).
 *   <li>One call may read 1,000 keys and 16 MiB (413), or 1,000 entries of history (400). Four
 *       reads of history run at once, and 64 wait (429).
 *   <li>A connection counts against {@link Builder#maxConnections} once it has shown a token. One
 *       more gets 429, unless a watch has lasted 30 s: the oldest is then ended. Those that have
 *       shown none may take the free places, or 256, and past that the oldest of them is closed.
 *   <li>From Netty 4.1.138 and 4.2.18 on, a connection with over 128 pipelined requests is closed.
 *   <li>Bodies and answers over 16 KiB may together take a sixteenth of the heap, or 64 MiB if that
 *       is more (429). A body counts eight times, and more if it has many fields. A read in a table
 *       whose recent values were over 64 KiB first waits up to 10 s for room. A watch's events wait
 *       while half of that is taken. A procedure's result that finds no room is left to a retry
 *       (504).
 *   <li>A client has 10 s for its first headers, for each body (408) and to take each answer, and
 *       75 s between requests. Its connection is then closed.
 *   <li>A cluster's tokens and their rights may take 64 KiB, which is about 300 tokens.
 * </ul>
 */
public final class LeaseholdHttp implements AutoCloseable {
  private static final Logger LOG = Logs.of(LeaseholdHttp.class);
  private static final int MOST_LOOPS = 8;
  private static final long CLOSING_SECONDS = 10;

  private final Workers workers;
  private final EventLoopGroup loops;
  private final ChannelGroup connections;
  private final Channel listener;

  /** Hears of each answer, for metrics. It runs on a connection's thread, and must not block. */
  @FunctionalInterface
  public interface Listener {
    /**
     * Hears of one answer, just before it is sent.
     *
     * @param call one of {@code get}, {@code get-all}, {@code put}, {@code delete}, {@code run},
     *     {@code query}, {@code rank}, {@code history}, {@code watch} and {@code openapi}, or
     *     {@code none} if the request's head was refused
     * @param nanos since that head arrived
     */
    void answered(String call, int status, long nanos);
  }

  /** The settings of a server. */
  public static final class Builder {
    private final Leasehold member;
    private final Address address;
    private final Map<String, Table<?>> views = new HashMap<>();
    private final Map<List<String>, HttpRanking> rankings = new HashMap<>();
    private Listener listener = (call, status, nanos) -> {};
    private Security security = Security.loopbackOnly();
    private int maxConnections = 4096;

    private Builder(Leasehold member, String listen) {
      this.member = Objects.requireNonNull(member, "member");
      address = Address.parse(listen);
    }

    /**
     * Chooses TLS or plaintext, one of which any address but loopback needs. With TLS, clients show
     * no certificate, since their tokens say who they are. The member's own setting does not count.
     */
    public Builder security(Security value) {
      security = Objects.requireNonNull(value, "security");
      return this;
    }

    /** Sets how many connections may be open, 4,096 by default. Each has one request at a time. */
    public Builder maxConnections(int value) {
      if (value < 1) {
        throw new IllegalArgumentException("maxConnections must be positive, not " + value);
      }
      maxConnections = value;
      return this;
    }

    /**
     * Has all calls on a table go through this view of it, such as one with a {@linkplain
     * Table#expiringAfter time to live}. Clients cannot choose one themselves.
     */
    public Builder through(Table<?> view) {
      if (views.putIfAbsent(view.name(), view) != null) {
        throw new IllegalArgumentException("The table '" + view.name() + "' is given two views");
      }
      return this;
    }

    /** Lets the clients that may read a table read a ranking of it. */
    public Builder serve(HttpRanking ranking) {
      List<String> path = List.of(ranking.table().name(), ranking.name());
      if (rankings.putIfAbsent(path, ranking) != null) {
        throw new IllegalArgumentException("Two rankings have the table and the name " + path);
      }
      return this;
    }

    /** Sets what hears of each answer. */
    public Builder onAnswer(Listener value) {
      listener = Objects.requireNonNull(value, "listener");
      return this;
    }

    /**
     * Starts to listen.
     *
     * @throws IllegalArgumentException if the address is unknown, or the security does not allow it
     * @throws IllegalStateException if it cannot listen there
     */
    public LeaseholdHttp start() {
      return start(new Capacity(maxConnections));
    }

    LeaseholdHttp start(Capacity capacity) {
      return start(capacity, new TokenTable(member));
    }

    LeaseholdHttp start(Capacity capacity, TokenTable tokens) {
      InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
      if (resolved.isUnresolved()) {
        throw new IllegalArgumentException("The host of " + address + " is unknown");
      } else if (!security.allows(resolved.getAddress())) {
        throw new IllegalArgumentException(
            "Tokens would cross the network in clear on %s. Set TLS for HTTP, choose plaintext, or listen on 127.0.0.1"
                .formatted(address));
      }
      var unused = security.httpContext(); // It throws if the files cannot be used.
      return new LeaseholdHttp(
          new Catalog(member, tokens, Map.copyOf(views), rankings.values()),
          resolved,
          security,
          capacity,
          listener);
    }
  }

  /**
   * Serves a member on a loopback address, such as {@code 127.0.0.1:7480}. The port 0 takes a free
   * one. It throws as {@link Builder#start} does.
   */
  public static LeaseholdHttp start(Leasehold member, String listen) {
    return builder(member, listen).start();
  }

  /** Returns the settings for serving a member at {@code host:port}. */
  public static Builder builder(Leasehold member, String listen) {
    return new Builder(member, listen);
  }

  private LeaseholdHttp(
      Catalog catalog,
      InetSocketAddress address,
      Security security,
      Capacity capacity,
      Listener answers) {
    workers = new Workers(capacity.maxConnections);
    Routes routes = new Routes(catalog, workers);
    int threads = Math.min(MOST_LOOPS, Runtime.getRuntime().availableProcessors());
    // The threads are not daemons, so a program that only serves HTTP runs until it closes this.
    loops = new NioEventLoopGroup(threads, new DefaultThreadFactory("leasehold-http"));
    ChannelGroup all = new DefaultChannelGroup(loops.next());
    connections = all;
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    security.httpContext().ifPresent(tls -> Https.addTo(channel, tls));
                    channel.pipeline().addLast(codec(), new Connection(routes, capacity, answers));
                    all.add(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    listener = bound.channel();
    if (!bound.isSuccess()) {
      stopThreads();
      throw new IllegalStateException(
          "Cannot serve HTTP on " + address + ": " + bound.cause().getMessage(), bound.cause());
    }
    LOG.info("Serving HTTP on {}", listener.localAddress());
  }

  private static HttpServerCodec codec() {
    return new HttpServerCodec(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(Capacity.MOST_LINE_BYTES)
            .setMaxHeaderSize(Capacity.MOST_HEADER_BYTES));
  }

  /** Returns the port on which it listens. */
  public int port() {
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  /** Stops listening, and gives the requests in flight up to 10 s. The member stays open. */
  @Override
  public synchronized void close() {
    if (loops.isShuttingDown()) {
      return;
    }
    listener.close().awaitUninterruptibly();
    connections.forEach(each -> each.pipeline().fireUserEventTriggered(Connection.STOP));
    connections.newCloseFuture().awaitUninterruptibly(CLOSING_SECONDS, TimeUnit.SECONDS);
    stopThreads();
  }

  private void stopThreads() {
    loops.shutdownGracefully(0, CLOSING_SECONDS, TimeUnit.SECONDS).awaitUninterruptibly();
    workers.close();
  }
}
