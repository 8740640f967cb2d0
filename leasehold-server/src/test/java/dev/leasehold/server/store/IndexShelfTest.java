package dev.leasehold.server.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.index.LayeredIndex;
import dev.leasehold.store.IndexQuery;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An index on RocksDB, whose runs get column families, are dropped, and go through a snapshot. */
@Timeout(120)
class IndexShelfTest {
  private static final int BUFFER_BYTES = 1 << 20;

  private final BlockingQueue<Runnable> role = new LinkedBlockingQueue<>();
  private final Map<String, String> model = new HashMap<>();
  private final Random random = new Random(1);

  @Test
  void anotherReplicaTakesAnIndexUpFromASnapshotThatIsTakenAmidAMerge(@TempDir Path folder)
      throws Exception {
    Path snapshot = Files.createDirectory(folder.resolve("snapshot"));
    try (RocksStorage first =
            new RocksStorage(folder.resolve("first"), BUFFER_BYTES, BUFFER_BYTES);
        RocksStorage second =
            new RocksStorage(folder.resolve("second"), BUFFER_BYTES, BUFFER_BYTES)) {
      IndexShelf shelf = new IndexShelf(first, role::add);
      LayeredIndex index = new LayeredIndex(Definition.of("t", "v"), shelf, 1);
      index.unbuiltFrom = null;
      write(index, 100_000);
      index.beginMerge();
      index.work();
      role.take().run();
      byte[] saved = Wire.toBytes(index::write);
      first.snapshot().writeTo(snapshot);
      assertThat(entriesOf(index)).isEqualTo(expected());

      second.restore(snapshot);
      IndexShelf other = new IndexShelf(second, role::add);
      other.lastRun = shelf.lastRun;
      LayeredIndex restored = LayeredIndex.read(new Buffer(saved), other, 2);
      while (!restored.isReady()) {
        restored.work();
        role.take().run();
      }
      assertThat(entriesOf(restored)).isEqualTo(expected());
      write(restored, 30_000);
      assertThat(entriesOf(restored)).isEqualTo(expected());

      IndexQuery some = new IndexQuery("", new byte[] {'0'}, new byte[] {-1}, false, 10);
      second.snapshot().writeTo(Files.createDirectory(folder.resolve("flushed")));
      List<IndexQuery.Entry> read = restored.page(some, null).entries();
      assertThat(restored.pageAtHand(some, null).entries())
          .usingRecursiveComparison()
          .isEqualTo(read);

      restored.drop();
      byte[] start = {IndexLayout.FIRST_BYTE};
      second.snapshot().writeTo(Files.createDirectory(folder.resolve("later")));
      assertThat(second.scan(start, Database.Range.startingWith(start).to()).join()).isEmpty();
    }
  }

  private void write(LayeredIndex index, int writes) {
    index.allow(BUFFER_BYTES);
    for (int i = 0; i < writes; i++) {
      String name = "k" + random.nextInt(40_000);
      String sortKey = random.nextInt(5) == 0 ? null : "%08d".formatted(random.nextInt(1_000_000));
      model.compute(name, (same, old) -> sortKey == null ? null : sortKey + name);
      index.put(name.getBytes(UTF_8), sortKey == null ? null : sortKey.getBytes(UTF_8), 0);
    }
  }

  private List<String> expected() {
    return model.values().stream().sorted().toList();
  }

  private static List<String> entriesOf(LayeredIndex index) {
    List<String> all = new ArrayList<>();
    for (IndexQuery query = new IndexQuery("", new byte[0], new byte[] {-1}, false, 1000); ; ) {
      IndexQuery.Page page = index.page(query, null);
      page.entries().forEach(entry -> all.add(new String(entry.bytes(), UTF_8)));
      if (page.next() == null) {
        return all;
      }
      query = query.after(page.next(), 1000);
    }
  }
}
