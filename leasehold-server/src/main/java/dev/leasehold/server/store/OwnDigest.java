package dev.leasehold.server.store;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.replication.log.DamagedDiskException;
import dev.leasehold.server.store.Records.RowRecord;
import dev.leasehold.server.store.ReplicaComparison.DigestIs;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Row;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A replica's part in a {@link ReplicaComparison}. It digests only what callers can see, the keys
 * that have values and their versions, since releases have stored the rest in different ways.
 */
final class OwnDigest {
  Consumer<DigestIs> onFound = found -> {};

  private final ShardState state;
  private final Env env;
  private @Nullable Search search;
  private @Nullable DigestIs own;
  private @Nullable DigestIs agreed;

  OwnDigest(ShardState state, Env env) {
    this.state = state;
    this.env = env;
  }

  /** Digests the rows as they are now, in the background. */
  void begin(long index) {
    stop();
    search = new Search(index);
    search.readFrom(Records.KEYS);
  }

  void stop() {
    if (search != null) {
      search.view.close();
      search = null;
    }
  }

  void mostHave(DigestIs digest) {
    agreed = digest;
    check();
  }

  private void check() {
    if (own != null && agreed != null && own.index() == agreed.index() && !own.equals(agreed)) {
      throw new UncheckedIOException(
          new DamagedDiskException(
              "This replica's values at index %d differ from those of most of its shard's"
                  .formatted(own.index())));
    }
  }

  static MessageDigest newDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  private final class Search {
    final Storage.View view = state.storage.view();
    private final RangeMap map = state.holdings.map();
    private final int shard = state.holdings.group();
    private final WholeRows wholeRows = new WholeRows();
    private final MessageDigest digest = newDigest();
    private final long index;

    Search(long index) {
      this.index = index;
    }

    void readFrom(byte[] key) {
      Tasks.then(view.scan(key, Records.RECEIPTS), env, this::goOn);
    }

    private void addAll(List<Entry> page) {
      List<Entry> held =
          page.stream().filter(entry -> map.groupOf(Records.keyOf(entry.key())) == shard).toList();
      if (page.isEmpty() || !held.isEmpty()) {
        wholeRows.of(held).stream().filter(entry -> Records.isRow(entry.key())).forEach(this::add);
      }
    }

    private void add(Entry entry) {
      Row row = RowRecord.of(entry.value()).row();
      byte[] value = row.value();
      if (value != null) {
        digest.update(
            Wire.toBytes(
                out -> {
                  Wire.putBytes(out, entry.key());
                  Wire.putBytes(out.writeLong(row.version()), value);
                }));
      }
    }

    private void goOn(List<Entry> page) {
      if (!equals(search)) {
        return;
      }
      addAll(page);
      if (!page.isEmpty()) {
        readFrom(page.get(page.size() - 1).nextKey());
        return;
      }
      stop();
      DigestIs found = new DigestIs(index, ByteBuffer.wrap(digest.digest()).getLong());
      own = found;
      check();
      onFound.accept(found);
    }
  }
}
