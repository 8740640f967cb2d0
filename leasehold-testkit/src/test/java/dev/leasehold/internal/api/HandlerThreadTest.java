package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Feed;
import dev.leasehold.RequestId;
import dev.leasehold.Topic;
import dev.leasehold.internal.feed.Recipient;
import dev.leasehold.internal.member.Counters;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Key;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HandlerThreadTest {
  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();

  /** A handler whose parts go to others while it catches up. */
  private static final class CatchingUp
      implements Feed.Handler<Feed.Event<Long>>, Recipient.Progress {
    final List<Integer> calls = new ArrayList<>();
    final CompletableFuture<Recipient.Ending> ending = new CompletableFuture<>();
    private boolean holdsParts = true;

    @Override
    public void missed(Instant since) {
      holdsParts = false;
    }

    @Override
    public void handle(List<Feed.Event<Long>> events) {
      calls.add(events.size());
    }

    @Override
    public boolean reached(int entries, int items) {
      return holdsParts;
    }

    @Override
    public void ended(Recipient.Ending how) {
      ending.complete(how);
    }
  }

  @Test
  void noCallBeginsIfThePartsWentToOthersDuringMissed() {
    assertThat(callsFor600Events(OptionalLong.empty())).containsExactly(500, 100);

    assertThat(callsFor600Events(OptionalLong.of(0))).isEmpty();
  }

  private List<Integer> callsFor600Events(OptionalLong missedSinceMillis) {
    var feed =
        (StoredFeed<Feed.Event<Long>>)
            cluster.member().events(new Topic<>("sales", Codecs.int64()));
    byte[] body =
        Wire.toBytes(
            out -> {
              Wire.putNumber(out.writeByte(1), 0);
              Encodings.putRequestId(out, RequestId.of("sale", Instant.EPOCH));
              Wire.putBytes(out, Codecs.int64().encode(1L));
            });
    var sale = new Recipient.Portion(new FeedQuery.Entry(new Key("shop", "north"), 1, body), 0);
    CatchingUp handler = new CatchingUp();
    var thread = new HandlerThread<>(feed, "billing", handler, new Counters(), Runnable::run);
    thread.take(missedSinceMillis, Collections.nCopies(600, sale), handler);
    handler.ending.join();
    thread.stop();
    return handler.calls;
  }
}
