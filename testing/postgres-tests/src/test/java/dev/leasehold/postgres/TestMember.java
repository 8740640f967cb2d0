package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import dev.leasehold.testkit.StoreClient;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A member's calls, for scenarios that must go on while one has no answer. */
record TestMember(StoreClient client) {
  private static final AtomicLong SEQUENCE = new AtomicLong();

  static Key key(String name) {
    return new Key("players", name);
  }

  static Commit.Write write(
      String name, long epoch, long version, @Nullable String value, Receipt... archive) {
    byte[] bytes = value == null ? null : value.getBytes(StandardCharsets.UTF_8);
    return new Commit.Write(
        key(name), epoch, new Row(version, 0, new byte[0], bytes), List.of(archive));
  }

  static Commit commitOf(Commit.Write... writes) {
    return new Commit(1, SEQUENCE.incrementAndGet(), 50, List.of(writes));
  }

  static Receipt receiptOfNow() {
    return new Receipt(RequestId.of("order", Instant.now()), 0, Receipt.Outcome.APPLIED, null);
  }

  static @Nullable String valueOf(Row row) {
    return row.value() == null ? null : new String(row.value(), StandardCharsets.UTF_8);
  }

  CompletableFuture<Store.Claim> claim(String name, long epoch) {
    return start(reply -> client.store().claim(key(name), epoch, reply));
  }

  CompletableFuture<Boolean> commit(Commit.Write... writes) {
    return start(reply -> client.store().commit(commitOf(writes), reply));
  }

  CompletableFuture<@Nullable String> read(String name) {
    return this.<Store.Reading>start(reply -> client.store().read(key(name), reply))
        .thenApply(reading -> valueOf(reading.row()));
  }

  CompletableFuture<Store.Lookup> findReceipt(String name, Receipt receipt) {
    return start(reply -> client.store().findReceipt(key(name), receipt.id(), reply));
  }

  CompletableFuture<Scan.Page> scan(Scan scan) {
    return start(reply -> client.store().scan(scan, reply));
  }

  CompletableFuture<HistoryQuery.Page> history(HistoryQuery query) {
    return start(reply -> client.store().readHistory(query, reply));
  }

  CompletableFuture<FeedQuery.Page> feed(FeedQuery query) {
    return start(reply -> client.store().readFeed(query, reply));
  }

  CompletableFuture<Boolean> expectTimers() {
    return start(reply -> client.store().expectTimers(() -> reply.accept(true)));
  }

  /** Returns the earliest timers that have not failed. */
  List<Timer> timers() throws Exception {
    TimerQuery all = new TimerQuery.Due(false, 0, 1L << 32, Long.MAX_VALUE, null, 100);
    return this.<TimerQuery.Page>start(reply -> client.store().readTimers(all, reply))
        .get()
        .timers();
  }

  /** Claims a new key at epoch 1, and gives it version 1. */
  void create(String name, @Nullable String value) throws Exception {
    claim(name, 1).get();
    if (!commit(write(name, 1, 1, value)).get()) {
      throw new AssertionError(name + " could not be created");
    }
  }

  /**
   * An idle process makes a call each second, so a longer silence means that it gets no answers.
   */
  void expectNoAnswer(CompletableFuture<?> call) throws Exception {
    long sinceNanos = System.nanoTime();
    TestServer.await(
        () ->
            call.isDone()
                || Math.min(client.store().silentNanos(), System.nanoTime() - sinceNanos)
                    > 2_000_000_000L);
    if (call.isDone()) {
      throw new AssertionError("The call was answered: " + call.get());
    }
  }

  private <T> CompletableFuture<T> start(Consumer<Consumer<T>> call) {
    CompletableFuture<T> reply = new CompletableFuture<>();
    client
        .engine()
        .execute(
            () -> {
              call.accept(reply::complete);
              client.store().flush();
            });
    return reply;
  }
}
