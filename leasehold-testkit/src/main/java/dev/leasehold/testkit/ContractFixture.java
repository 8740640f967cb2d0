package dev.leasehold.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Commit.Write;
import dev.leasehold.store.Key;
import dev.leasehold.store.Margins;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One test's keys and the writes that it makes of them. Each subject of {@link StoreContract} is a
 * class that extends the one before, so that a store's test inherits them all.
 */
abstract class ContractFixture {
  static final Duration LONG = Duration.ofHours(24);
  static final Duration SHORT = Duration.ofSeconds(1);

  /**
   * Rises from test to test, as real epochs do, so that one test's purge fences no other's claim.
   */
  private static final AtomicLong IDS = new AtomicLong();

  final String table = UUID.randomUUID().toString();
  final long epoch = IDS.addAndGet(1000);
  final Key ada = key("ada");
  long sequence;

  abstract StoreClient connect(Duration retention) throws Exception;

  Key key(String name) {
    return new Key(table, name);
  }

  /** Claims a key, and returns the write that may follow. */
  Write firstWrite(StoreClient store, Key key, String value) {
    return write(key, epoch, rowOf(store.claim(key, epoch)).version() + 1, value);
  }

  List<Write> firstWrites(StoreClient client, String prefix, int count) {
    List<Key> keys = IntStream.range(0, count).mapToObj(i -> key(prefix + "-" + i)).toList();
    List<Store.Claim> claims =
        client.together(
            keys.stream()
                .<Function<Consumer<Store.Claim>, Call>>map(
                    key -> done -> client.store().claim(key, epoch, done))
                .toList());
    return IntStream.range(0, count)
        .mapToObj(i -> write(keys.get(i), epoch, rowOf(claims.get(i)).version() + 1, "first"))
        .toList();
  }

  static Write write(Key key, long epoch, long version, @Nullable String value) {
    byte[] ledger = bytes("ledger " + version);
    Row row =
        new Row(version, System.currentTimeMillis(), ledger, value == null ? null : bytes(value));
    return new Write(key, epoch, row, List.of());
  }

  static Write next(Write last, @Nullable String value) {
    return write(last.key(), last.epoch(), last.row().version() + 1, value);
  }

  /** Returns a write that erases, as a member of this release sends it to that store. */
  static Write erasing(StoreClient store, Write write) {
    return store.store().keepsHistory()
        ? erasing(write).with(new Attachment.Records(List.of()))
        : erasing(write);
  }

  static Write erasing(Write write) {
    return new Write(write.key(), write.epoch(), write.row(), write.archive(), Margins.NONE, true);
  }

  Commit commit(Write... writes) {
    return commit(List.of(writes));
  }

  Commit commit(List<Write> writes) {
    return new Commit(epoch, ++sequence, Timing.SHOW_OLD_VALUE_MILLIS, writes);
  }

  static Row rowOf(Store.Claim claim) {
    return Objects.requireNonNull(claim.row(), "The claim was fenced");
  }

  static @Nullable String valueOf(StoreClient store, Key key) {
    byte[] value = store.read(key).row().value();
    return value == null ? null : new String(value, UTF_8);
  }

  static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
