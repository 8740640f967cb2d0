package dev.leasehold.http;

import dev.leasehold.internal.log.Logs;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.TooLongFrameException;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import java.io.ByteArrayOutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * One client's connection, which serves one request at a time. All of it runs on the connection's
 * thread. Nothing that a client has sent is logged, since any of it may be a secret.
 */
// Netty fills in the context, and reports a failed write as the connection's end.
@SuppressWarnings({"NullAway.Init", "FutureReturnValueIgnored"})
final class Connection extends ChannelInboundHandlerAdapter {
  /** The event that asks a connection to end after its present request. */
  static final Object STOP = new Object();

  private static final Logger LOG = Logs.of(Connection.class);

  /** Closing with unread bytes resets a connection, and the client may then miss the answer. */
  private static final Duration LINGER = Duration.ofSeconds(2);

  private static final String UNROUTED = "none";

  /** What it waits for. */
  private enum State {
    HEAD,
    TOKEN,
    BODY,
    /** For the memory that making its answer is likely to take. */
    ROOM,
    ANSWER,
    /** For the client to take an answer. */
    DELIVERY,
    EVENTS,
    /** For the client to close. All that it still sends is dropped. */
    END
  }

  private final Routes routes;
  private final Capacity capacity;
  private final Capacity.Room room;
  private final LeaseholdHttp.Listener listener;
  private final Executor loop = this::onLoop;

  /** What has come while the connection was not ready for it. No more is read meanwhile. */
  private final Queue<HttpObject> unread = new ArrayDeque<>();

  private ChannelHandlerContext context;
  private Future<?> clock;
  private State state = State.HEAD;
  private boolean isReading;
  private boolean isSeated;
  private boolean isLast;
  private boolean hasDeadline;
  private long deadlineNanos;

  /** Whether the read from the socket that has brought the request's head is still going on. */
  private boolean isHeadFresh;

  /** Whether the request has gone on later than that, when its token may have been withdrawn. */
  private boolean isBodyLate;

  private HttpRequest head;
  private Call call;
  private String callName = UNROUTED;
  private long begunNanos;
  private ByteArrayOutputStream body = new ByteArrayOutputStream(0);
  private @Nullable KeyEvents<?> events;

  Connection(Routes routes, Capacity capacity, LeaseholdHttp.Listener listener) {
    this.listener = listener;
    this.routes = routes;
    this.capacity = capacity;
    room = capacity.new Room();
  }

  @Override
  public void channelActive(ChannelHandlerContext given) {
    context = given;
    clock = context.executor().scheduleWithFixedDelay(this::checkDeadline, 1, 1, TimeUnit.SECONDS);
    await(State.HEAD, capacity.transfer);
    capacity.seats.arrive(context.channel());
  }

  @Override
  public void channelInactive(ChannelHandlerContext unused) {
    capacity.seats.leave(context.channel());
    clock.cancel(false);
    // A call that is under way still has its body.
    if (state != State.ANSWER) {
      room.close();
    }
    if (events != null) {
      events.close();
    }
    await(State.END, null);
  }

  @Override
  public void channelRead(ChannelHandlerContext unused, Object message) {
    if (message instanceof HttpObject part && state != State.EVENTS) {
      isHeadFresh |= state == State.HEAD && unread.isEmpty();
      isBodyLate |= !isHeadFresh;
      unread.add(part);
      readOn();
      if (unread.size() > 1 || (!unread.isEmpty() && !(part instanceof LastHttpContent))) {
        context.channel().config().setAutoRead(false);
      }
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext unused) {
    isHeadFresh = false;
    if (!unread.isEmpty()) {
      context.channel().config().setAutoRead(false);
    }
  }

  @Override
  @SuppressWarnings("ReferenceEquality")
  public void userEventTriggered(ChannelHandlerContext given, Object event) {
    if (event == STOP) {
      isLast = true;
      if (state == State.HEAD || state == State.EVENTS) {
        given.close();
      }
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext given, Throwable cause) {
    LOG.debug("An HTTP connection has ended with {}", cause.getClass().getName());
    given.close();
  }

  private void await(State next, @Nullable Duration patience) {
    state = next;
    hasDeadline = patience != null;
    deadlineNanos = patience == null ? 0 : System.nanoTime() + patience.toNanos();
    readOn();
  }

  private void checkDeadline() {
    if (!hasDeadline || System.nanoTime() - deadlineNanos < 0) {
      return;
    }
    if (state == State.BODY) {
      turnAway(Fault.TOO_SLOW.because("A body has " + capacity.transfer.toSeconds() + " s"));
    } else if (state == State.ROOM) {
      if (room.stopWaiting()) {
        state = State.ANSWER;
        answer(Capacity.tooManyBytes().answer());
      }
    } else {
      context.close();
    }
  }

  /** A request that is answered at once comes back here, and must not deepen the stack. */
  private void readOn() {
    if (isReading) {
      return;
    }
    isReading = true;
    try {
      while (!unread.isEmpty()
          && (state == State.HEAD || state == State.BODY || state == State.END)) {
        HttpObject part = unread.remove();
        try {
          read(part);
        } finally {
          ReferenceCountUtil.release(part);
        }
      }
    } finally {
      isReading = false;
    }
    if (unread.isEmpty() && !context.channel().config().isAutoRead()) {
      context.channel().config().setAutoRead(true);
    }
  }

  private void read(HttpObject part) {
    if (state == State.END) {
      return;
    }
    if (state == State.HEAD) {
      callName = UNROUTED;
      begunNanos = System.nanoTime();
    }
    if (part.decoderResult().isFailure()) {
      turnAway(
          part.decoderResult().cause() instanceof TooLongFrameException
              ? Fault.HEAD_TOO_LARGE.because(
                  "The first line may have 8 KiB, and the headers 16 KiB")
              : Fault.BAD_REQUEST.because("It is not HTTP/1.1. In a path, write a space as %20"));
    } else if (part instanceof HttpRequest request) {
      readHead(request);
    } else if (part instanceof HttpContent content) {
      readBody(content);
    }
  }

  private void readHead(HttpRequest request) {
    head = request;
    isLast |= !HttpUtil.isKeepAlive(request);
    isBodyLate = false;
    await(State.TOKEN, null);
    whenDone(routes.admit(request, loop), this::admitted);
  }

  private void admitted(Routes.@Nullable Admitted admitted, @Nullable Throwable failure) {
    if (state != State.TOKEN) {
      return;
    }
    if (admitted == null) {
      turnAway(Problem.of(Objects.requireNonNull(failure), false));
      return;
    }
    callName = admitted.name();
    isSeated = isSeated || capacity.seats.take(context.channel());
    long length = HttpUtil.getContentLength(head, 0L);
    if (!isSeated) {
      turnAway(Fault.BUSY.because("It takes at most " + capacity.maxConnections + " connections"));
    } else if (length > Capacity.MOST_BODY_BYTES) {
      turnAway(bodyTooLarge());
    } else if (length > Capacity.SMALL_BYTES && capacity.isFull()) {
      turnAway(Capacity.tooManyBytes());
    } else {
      call = admitted.call();
      if (HttpUtil.is100ContinueExpected(head)) {
        context.writeAndFlush(Answer.empty(100).response);
      }
      await(State.BODY, capacity.transfer);
    }
  }

  private static Problem bodyTooLarge() {
    return Fault.TOO_LARGE.because("A body may have 6 MiB");
  }

  private void readBody(HttpContent content) {
    int size = body.size() + content.content().readableBytes();
    if (size > Capacity.MOST_BODY_BYTES || !room.tryHoldBody(size)) {
      turnAway(size > Capacity.MOST_BODY_BYTES ? bodyTooLarge() : Capacity.tooManyBytes());
      return;
    } else if (size > body.size()) {
      body.writeBytes(ByteBufUtil.getBytes(content.content()));
    }
    if (content instanceof LastHttpContent) {
      byte[] whole = body.toByteArray();
      body = new ByteArrayOutputStream(0);
      if (!room.tryHold(Capacity.costOf(whole))) {
        turnAway(Capacity.tooManyBytes());
      } else if (room.tryReserve(call.likelyCost())) {
        start(whole);
      } else {
        isBodyLate = true;
        await(State.ROOM, capacity.transfer);
        room.await(
            call.likelyCost(), () -> context.executor().execute(() -> startIfWaiting(whole)));
      }
    }
  }

  private void startIfWaiting(byte[] whole) {
    if (state == State.ROOM) {
      start(whole);
    }
  }

  private void start(byte[] whole) {
    await(State.ANSWER, null);
    CompletableFuture<Call> allowed =
        isBodyLate
            ? routes.admit(head, loop).thenApply(Routes.Admitted::call)
            : CompletableFuture.completedFuture(call);
    boolean writes = call.writes();
    whenDone(
        allowed
            .thenComposeAsync(again -> again.start(whole, loop, room), loop)
            .exceptionally(failure -> Problem.of(failure, !writes).answer())
            .thenApply(answer -> held(answer, writes)),
        (answer, failure) -> answer(answer != null ? answer : Problem.of(failure, false).answer()));
  }

  /** Counts an answer, or returns a small one in its place. It runs where the answer was made. */
  private Answer held(Answer answer, boolean writes) {
    if (room.tryHold(answer.response.content().readableBytes())) {
      return answer;
    }
    room.clear();
    String remedy = "There is no room for its answer now. Repeat it with the same Idempotency-Key";
    return (writes ? Fault.OUTCOME_UNKNOWN.because(remedy) : Capacity.tooManyBytes()).answer();
  }

  private void answer(Answer answer) {
    if (state != State.ANSWER) {
      room.close();
    }
    if (answer.events != null) {
      report(answer.response);
      follow(answer.response, answer.events);
    } else if (state == State.ANSWER) {
      HttpUtil.setKeepAlive(answer.response.headers(), head.protocolVersion(), !isLast);
      report(answer.response);
      state = State.DELIVERY;
      deliver(answer.response, this::awaitNext);
    }
  }

  private void report(FullHttpResponse response) {
    try {
      listener.answered(callName, response.status().code(), System.nanoTime() - begunNanos);
    } catch (RuntimeException e) {
      LOG.warn("A listener to HTTP requests has failed", e);
    }
  }

  private void awaitNext() {
    if (isLast) {
      await(State.END, null);
      context.close();
    } else {
      await(State.HEAD, Capacity.IDLE);
    }
  }

  /** Sends what the room holds, and goes on once the client has taken it. */
  private void deliver(HttpObject message, Runnable then) {
    await(state, capacity.transfer);
    context
        .writeAndFlush(message)
        .addListener(
            sent -> {
              room.clear();
              if (sent.isSuccess()) {
                then.run();
              } else {
                context.close();
              }
            });
  }

  /** Answers a request that has not been read to its end, so the connection can carry no other. */
  private void turnAway(Problem problem) {
    body = new ByteArrayOutputStream(0);
    room.clear();
    FullHttpResponse response = problem.answer().with("connection", "close").response;
    report(response);
    context
        .writeAndFlush(response)
        .addListener(sent -> ((DuplexChannel) context.channel()).shutdownOutput());
    await(State.END, LINGER);
  }

  private void follow(FullHttpResponse response, KeyEvents<?> watched) {
    if (state != State.ANSWER || !unread.isEmpty()) {
      watched.close();
      context.close();
      return;
    }
    events = watched;
    state = State.EVENTS;
    room.keepForEvents();
    capacity.seats.watch(context.channel());
    // HTTP/1.0, which proxies often speak, has no chunks. The stream ends with the connection.
    HttpUtil.setTransferEncodingChunked(
        response, !head.protocolVersion().equals(HttpVersion.HTTP_1_0));
    deliver(
        new DefaultHttpResponse(response.protocolVersion(), response.status(), response.headers()),
        () -> sendNext(watched));
  }

  private void sendNext(KeyEvents<?> watched) {
    await(state, null);
    // Never at once, or a key that changes all the time would deepen the stack.
    watched
        .next(loop)
        .thenAcceptAsync(
            event ->
                deliver(
                    new DefaultHttpContent(event.bytes()),
                    event.isLast() ? this::endEvents : () -> sendNext(watched)),
            context.executor());
  }

  private void endEvents() {
    deliver(LastHttpContent.EMPTY_LAST_CONTENT, context::close);
  }

  private <T> void whenDone(CompletableFuture<T> future, BiConsumer<T, Throwable> step) {
    future.whenComplete(
        (result, failure) ->
            onLoop(
                () -> {
                  try {
                    step.accept(result, failure);
                  } catch (RuntimeException e) {
                    LOG.error("An HTTP connection has failed", e);
                    context.close();
                  }
                }));
  }

  private void onLoop(Runnable task) {
    if (context.executor().inEventLoop()) {
      task.run();
    } else {
      context.executor().execute(task);
    }
  }
}
