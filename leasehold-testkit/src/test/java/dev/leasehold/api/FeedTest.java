package dev.leasehold.api;

import static dev.leasehold.api.Game.ADD;
import static dev.leasehold.api.Game.PAY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Feed.Change;
import dev.leasehold.Feed.Event;
import dev.leasehold.History;
import dev.leasehold.Limits;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.TableKey;
import dev.leasehold.Topic;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class FeedTest extends ClusterTest {
  private static final Duration DAY = Duration.ofDays(1);
  private static final Topic<String> PURCHASES = new Topic<>("purchases", Codecs.string());

  /** Nobody registers it, so it runs at its caller. */
  private static final Command<Long, String, Void> BUY =
      new Command<>(
          "buy",
          1,
          Codecs.string(),
          Codecs.none(),
          (bank, item) -> {
            bank.emit(PURCHASES, item);
            if (item.equals("dragon")) {
              throw new RefusedException("sold out");
            }
            return null;
          });

  private final Feed<Change<Long>> changes = a.banks().changes();
  private final Feed<Event<String>> purchases = a.leasehold().events(PURCHASES);
  private final BlockingQueue<String> got = new LinkedBlockingQueue<>();

  private static <T> List<T> all(Feed<T> feed) {
    List<T> items = new ArrayList<>();
    feed.forEach(items::add);
    return items;
  }

  private List<Change<Long>> changesOf(String key) {
    return all(changes).stream().filter(change -> change.key().equals(key)).toList();
  }

  private static String tell(Change<Long> change) {
    return "%s%s%s %s>%s"
        .formatted(
            change.kind(),
            change.procedure(),
            change.partners(),
            change.before().orElseThrow().value(),
            change.value());
  }

  private void note(List<Event<String>> events) {
    events.forEach(event -> got.add(event.value()));
  }

  private static void await(BooleanSupplier fact) throws InterruptedException {
    while (!fact.getAsBoolean()) {
      Thread.sleep(20);
    }
  }

  @Test
  void oneCommitsEventsComeOnceThoughTheHandlerFailsAndIsClosedAmongThem() throws Exception {
    List<String> items = IntStream.range(0, 5200).mapToObj(Integer::toString).toList();
    Command<Long, Void, Void> buyAll =
        new Command<>(
            "buyAll",
            1,
            Codecs.none(),
            Codecs.none(),
            (bank, none) -> {
              items.forEach(item -> bank.emit(PURCHASES, item));
              return null;
            });
    AtomicInteger calls = new AtomicInteger();
    AtomicReference<Feed.Subscription> first = new AtomicReference<>();
    CountDownLatch closing = new CountDownLatch(1);
    Feed.Handler<Event<String>> handler =
        events -> {
          if (calls.incrementAndGet() % 3 == 0) {
            throw new IllegalStateException("The receiver is busy");
          }
          events.forEach(event -> got.add(event.value()));
          if (calls.get() == 7) {
            first.get().close();
            closing.countDown();
          }
        };
    first.set(purchases.consume("billing", handler));
    a.banks().apply("ada", buyAll, null);
    closing.await();
    first.get().close();
    assertThat(calls).hasValue(7);

    b.leasehold().events(PURCHASES).consume("billing", handler);
    for (String item : items) {
      assertThat(got.take()).isEqualTo(item);
    }
  }

  @Test
  void changesAreTheAppliedWritesUnderTheirIdsInTheHistory() {
    a.banks().put("ada", 1L);
    changes.keepFor(DAY);
    a.banks().history().keepFor(DAY);
    b.banks().put("ada", 10L);
    b.leasehold().transact(PAY, b.banks().key("ada"), b.banks().key("bo"), 3L);
    assertThatThrownBy(() -> a.banks().apply("ada", ADD, -99L))
        .isInstanceOf(RefusedException.class);
    assertThat(a.banks().compareAndSet("ada", 0L, 1L)).isFalse();
    a.banks().expiringAfter(DAY).update("ada", gold -> gold + 1);
    cluster.advanceTime(DAY.plusHours(1));
    assertThat(a.banks().get("ada")).isNull();

    assertThat(changesOf("ada"))
        .map(FeedTest::tell)
        .containsExactly(
            "PUT[] 1>10", "PROCEDUREpay[bank/bo] 10>7", "UPDATE[] 7>8", "EXPIRE[] 8>null");
    assertThat(changesOf("bo"))
        .map(Change::order)
        .isEqualTo(
            a.banks().history().list("bo", null, 9).entries().stream()
                .map(History.Entry::id)
                .toList());
  }

  @Test
  void writesThatShareACommitEachHaveAChange() {
    changes.keepFor(DAY);
    a.banks().put("bank", 0L);
    CompletableFuture.allOf(
            IntStream.range(0, 300)
                .mapToObj(
                    i ->
                        a.banks().withTimeout(Duration.ofMinutes(1)).async().apply("bank", ADD, 1L))
                .toArray(CompletableFuture<?>[]::new))
        .join();
    assertThat(all(changes))
        .map(Change::value)
        .isEqualTo(LongStream.rangeClosed(0, 300).boxed().toList());
    assertThat(all(changes)).map(Change::id).doesNotHaveDuplicates();
  }

  @Test
  void anEventCommitsOnceWithItsProcedureWhereverThatRuns() {
    Game owner = Game.of(cluster.member(member -> member.register(BUY)));
    owner.banks().prefer("ada");
    a.banks().prefer("bo");
    RequestId order = RequestId.of("order-9", Instant.now());
    for (String key : List.of("ada", "bo")) {
      b.banks().apply(key, BUY, "sword", order);
      b.banks().apply(key, BUY, "sword", order);
      assertThatThrownBy(() -> b.banks().apply(key, BUY, "dragon"))
          .isInstanceOf(RefusedException.class);
    }
    assertThat(all(purchases))
        .allMatch(event -> event.request().orElseThrow().equals(order))
        .map(event -> event.table() + "/" + event.key() + " " + event.value())
        .containsExactlyInAnyOrder("bank/ada sword", "bank/bo sword");
  }

  @Test
  void aConsumerGoesOnWhereItsMemberClosedUntilItIsForgotten() throws InterruptedException {
    a.banks().apply("ada", BUY, "sword");
    b.leasehold()
        .withTimeout(Duration.ofMinutes(1))
        .events(PURCHASES)
        .consume("billing", this::note);
    assertThat(got.take()).isEqualTo("sword");
    b.leasehold().close();

    a.banks().apply("ada", BUY, "axe");
    Feed.Subscription second =
        a.leasehold()
            .withTimeout(Duration.ofMinutes(1))
            .events(PURCHASES)
            .consume("billing", this::note);
    assertThat(got.take()).isEqualTo("axe");
    second.close();
    assertThat(a.leasehold().stats().feedHandled()).isEqualTo(1);

    purchases.forget("billing");
    purchases.consume("billing", this::note);
    assertThat(got.take()).isEqualTo("sword");
  }

  @Test
  void whatAKilledMemberWasHandlingComesAgainUnderTheSameId() throws InterruptedException {
    b.leasehold()
        .events(PURCHASES)
        .consume(
            "billing",
            events -> {
              got.add(events.get(0).id());
              new CountDownLatch(1).await();
            });
    a.banks().apply("ada", BUY, "sword");
    String first = got.take();
    purchases.consume("billing", events -> got.add(events.get(0).id()));
    cluster.kill(b.leasehold());
    assertThat(got.take()).isEqualTo(first);
  }

  @Test
  void aHandlerThatThrowsIsReportedAndGetsItsItemsAgain() throws InterruptedException {
    AtomicBoolean down = new AtomicBoolean(true);
    purchases.consume(
        "billing",
        events -> {
          if (down.get()) {
            throw new IOException("billing is down");
          }
          note(events);
        });
    a.banks().apply("ada", BUY, "sword");
    a.banks().apply("ada", BUY, "axe");
    await(() -> a.leasehold().problems().toString().contains("'billing' of the events"));
    assertThat(a.leasehold().stats().feedFailed()).isPositive();
    await(() -> a.leasehold().stats().feedLagMillis() > 500);
    down.set(false);
    assertThat(List.of(got.take(), got.take())).containsExactly("sword", "axe");
  }

  @Test
  void aHandlerMayThrowWhatIsNeitherAnExceptionNorAnError() throws InterruptedException {
    AtomicBoolean down = new AtomicBoolean(true);
    purchases.consume(
        "billing",
        events -> {
          if (down.getAndSet(false)) {
            FeedTest.<Exception>throwAsKotlinCan(new Throwable("billing is down"));
          }
          note(events);
        });
    a.banks().apply("ada", BUY, "sword");
    assertThat(got.poll(30, TimeUnit.SECONDS)).isEqualTo("sword");
    assertThat(a.leasehold().stats().feedFailed()).isEqualTo(1);
  }

  @SuppressWarnings("unchecked")
  private static <T extends Throwable> void throwAsKotlinCan(Throwable thrown) throws T {
    throw (T) thrown;
  }

  @Test
  void theLibrarysIdFromAnItemDoesNotRunAgain() {
    changes.keepFor(DAY);
    a.banks().prefer("ada");
    a.banks().apply("ada", BUY, "sword");
    a.banks().apply("ada", BUY, "axe");

    for (Feed.Item<?> item : List.of(all(purchases).get(0), all(changes).get(0))) {
      assertThatThrownBy(() -> a.banks().apply("ada", BUY, "sword", item.request().orElseThrow()))
          .isInstanceOf(IllegalArgumentException.class);
    }
    assertThat(all(purchases)).hasSize(2);
  }

  @Test
  void aConsumerIsToldOfWhatLeftWhileItWasAway() throws InterruptedException {
    Feed<Event<String>> patient =
        a.leasehold().withTimeout(Duration.ofMinutes(1)).events(PURCHASES);
    try (Feed.Subscription unused = patient.consume("billing", this::note)) {
      a.banks().apply("ada", BUY, "sword");
      assertThat(got.take()).isEqualTo("sword");
    }
    a.banks().apply("ada", BUY, "lost");
    purchases.keepFor(Duration.ofSeconds(1));
    await(() -> all(purchases).isEmpty());
    purchases.keepFor(DAY);
    a.banks().apply("ada", BUY, "axe");

    purchases.consume(
        "billing",
        new Feed.Handler<>() {
          @Override
          public void handle(List<Event<String>> events) {
            note(events);
          }

          @Override
          public void missed(Instant since) {
            got.add("missed");
          }
        });
    await(() -> got.contains("axe"));
    assertThat(got.peek()).isEqualTo("missed");
    assertThat(a.leasehold().stats().feedGaps()).isPositive();
  }

  @Test
  void aConsumerGoesOnWhileTheGamesCallsFillTheirLimit() throws InterruptedException {
    a.banks().apply("ada", BUY, "sword");
    Game full =
        Game.of(cluster.member(builder -> builder.maxInFlight(1).callbackExecutor(task -> {})));
    var unused = full.banks().async().put("bo", 1L);
    assertThatThrownBy(() -> full.banks().put("bo", 2L)).hasMessageContaining("calls in flight");
    full.leasehold().events(PURCHASES).consume("billing", this::note);
    assertThat(got.take()).isEqualTo("sword");
  }

  @Test
  void anErasureLeavesOnlyItself() {
    changes.keepFor(DAY);
    a.banks().put("ada", 5L);
    a.banks().apply("ada", BUY, "sword");
    a.banks().apply("bo", BUY, "axe");
    b.banks().erase("ada");
    assertThat(changesOf("ada")).map(FeedTest::tell).containsExactly("ERASE[] null>null");
    assertThat(all(purchases)).map(Event::value).containsExactly("axe");
  }

  @Test
  void settingsAndTheirMistakes() {
    assertThat(changes.keptFor()).isEmpty();
    assertThat(purchases.keptFor()).contains(Duration.ofDays(7));
    assertThatThrownBy(() -> changes.consume("analytics", batch -> {}))
        .hasMessageStartingWith("Table 'bank' keeps no changes");
    assertThatThrownBy(() -> purchases.consume("a/b", this::note)).hasMessageContaining("slash");
    assertThatThrownBy(purchases::discard).isInstanceOf(UnsupportedOperationException.class);
    assertThatThrownBy(() -> a.leasehold().table("leasehold.events/purchases", Codecs.bytes()))
        .isInstanceOf(IllegalArgumentException.class);

    changes.keepFor(DAY);
    assertThat(b.banks().changes().keptFor()).contains(DAY);
    assertThat(b.banks().history().keptFor()).isEmpty();
    a.banks().put("ada", 1L);
    changes.discard();
    a.banks().put("ada", 2L);
    changes.keepFor(DAY);
    a.banks().put("ada", 3L);
    assertThat(all(changes)).map(FeedTest::tell).containsExactly("PUT[] 2>3");
  }

  @Test
  void theLargestTransactionFitsWithItsRecordsAndChanges() {
    Transaction<byte[], Void> overwrite =
        new Transaction<>(
            "overwrite",
            1,
            Codecs.bytes(),
            Codecs.none(),
            (cells, unused) -> {
              for (int i = 0; i < cells.size(); i++) {
                cells.<byte[]>at(i).set(noise(2));
              }
              return null;
            });
    Game c =
        Game.of(
            cluster.member(member -> member.timeout(Duration.ofMinutes(1)).register(overwrite)));
    c.blobs().history().keepFor(DAY);
    c.blobs().changes().keepFor(DAY);
    List<TableKey<byte[]>> keys =
        IntStream.range(0, 4).mapToObj(i -> c.blobs().key("k" + i)).toList();
    keys.forEach(key -> c.blobs().put(key.key(), noise(1)));
    c.leasehold().transact(overwrite, keys, new byte[Limits.MAX_VALUE_BYTES / 4]);
    assertThat(all(c.blobs().changes()))
        .filteredOn(change -> change.kind() == History.Kind.PROCEDURE)
        .hasSize(4)
        .allMatch(change -> change.before().isEmpty() && Arrays.equals(change.value(), noise(2)));
  }

  private static byte[] noise(long seed) {
    byte[] bytes = new byte[Limits.MAX_VALUE_BYTES];
    new Random(seed).nextBytes(bytes);
    return bytes;
  }

  @Test
  void keysThatReadTheSameOnceJoinedShareNoEventsId() {
    TableKey<Long> guild = a.leasehold().table("guild", Codecs.int64()).key("bank/north");
    TableKey<Long> bank = a.leasehold().table("guild/bank", Codecs.int64()).key("north");
    Transfer<Long, Long, Void, Void> pay =
        new Transfer<>(
            "both",
            1,
            Codecs.none(),
            Codecs.none(),
            (from, to, none) -> {
              from.emit(PURCHASES, "debit");
              to.emit(PURCHASES, "credit");
              return null;
            });

    for (int i = 0; i < 20; i++) {
      a.leasehold().transact(pay, guild, bank, null);
    }

    assertThat(all(purchases)).hasSize(40).map(Event::id).doesNotHaveDuplicates();
    // A consumer of 0.9.1 gives each the same id.
    assertThat(all(purchases))
        .allMatch(
            event ->
                event
                    .id()
                    .equals(
                        "guild/bank/north@" + event.order() + "-" + event.time().toEpochMilli()));
  }
}
