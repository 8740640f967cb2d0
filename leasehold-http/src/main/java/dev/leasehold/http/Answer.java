package dev.leasehold.http;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import org.jspecify.annotations.Nullable;

/** What a request gets. */
final class Answer {
  static final String JSON = "application/json";
  static final String PROBLEM = "application/problem+json";
  static final String EVENTS = "text/event-stream";

  /** The most bytes of values in an answer that holds several. */
  static final int MOST_BYTES = 16 << 20;

  final FullHttpResponse response;

  /** What follows the headers in place of a body. */
  @Nullable KeyEvents<?> events;

  Answer(int status, @Nullable String type, byte[]... body) {
    response =
        new DefaultFullHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), Unpooled.wrappedBuffer(body));
    response.headers().set(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE);
    if (type != null) {
      response.headers().set(HttpHeaderNames.CONTENT_TYPE, type);
      response.headers().setInt(HttpHeaderNames.CONTENT_LENGTH, response.content().readableBytes());
    }
  }

  static Answer of(@Nullable Object tree) {
    return new Answer(200, JSON, Json.writeInPieces(tree));
  }

  static Answer empty(int status) {
    return new Answer(status, null);
  }

  static Answer following(KeyEvents<?> events) {
    // A proxy that buffers or compresses an answer would hold its events back.
    Answer answer =
        empty(200)
            .with("content-type", EVENTS)
            .with("cache-control", "no-store, no-cache, no-transform")
            .with("x-accel-buffering", "no");
    answer.events = events;
    return answer;
  }

  Answer with(String header, String value) {
    response.headers().set(header, value);
    return this;
  }
}
