package dev.leasehold.internal.shard;

import dev.leasehold.internal.rpc.Routes;
import dev.leasehold.internal.shard.ScanMessages.KeysScanned;
import dev.leasehold.internal.shard.ScanMessages.ScanKeys;
import dev.leasehold.internal.wire.Text;
import dev.leasehold.store.Call;
import dev.leasehold.store.Scan;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * One page of a scan over all shards. Each is asked for its keys after the same name, and the page
 * ends where the first of them stopped looking. So the position is one name, whatever the shards.
 */
final class MergedScan {
  /** A shard's keys are a little denser or sparser than the others' in any stretch. */
  private static final int SPARE_KEYS = 8;

  private MergedScan() {}

  static Call start(Routes shards, Scan scan, Consumer<Scan.Page> reply) {
    return shards.callAll(
        map -> {
          int share = Math.min(scan.limit(), scan.limit() / map.owners().size() + SPARE_KEYS);
          return new ScanKeys(
              new Scan(scan.table(), scan.prefix(), scan.after(), share, scan.values()), map);
        },
        answers ->
            reply.accept(
                merge(
                    answers.stream().map(answer -> ((KeysScanned) answer).page()).toList(),
                    scan.limit())));
  }

  private static Scan.Page merge(List<Scan.Page> parts, int limit) {
    Comparator<String> order = MergedScan::compareAsStored;
    String end =
        parts.stream().map(Scan.Page::next).filter(Objects::nonNull).min(order).orElse(null);
    List<Scan.Item> items =
        parts.stream()
            .flatMap(part -> part.items().stream())
            .sorted(Comparator.comparing(Scan.Item::name, order))
            .takeWhile(item -> end == null || order.compare(item.name(), end) <= 0)
            .toList();
    return items.size() > limit
        ? new Scan.Page(items.subList(0, limit), items.get(limit - 1).name())
        : new Scan.Page(items, end);
  }

  /** A shard sorts a name by its length as written, low seven bits first, and then by its bytes. */
  private static int compareAsStored(String one, String other) {
    int byLength = Integer.compare(lengthAsWritten(one), lengthAsWritten(other));
    return byLength != 0
        ? byLength
        : Arrays.compareUnsigned(
            one.getBytes(StandardCharsets.UTF_8), other.getBytes(StandardCharsets.UTF_8));
  }

  private static int lengthAsWritten(String name) {
    int length = Text.utf8Bytes(name);
    return length < 0x80 ? length << 8 : ((length & 0x7F) | 0x80) << 8 | length >>> 7;
  }
}
