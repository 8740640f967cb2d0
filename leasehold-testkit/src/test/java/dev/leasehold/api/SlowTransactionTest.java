package dev.leasehold.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.MovePolicy;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Transaction;
import dev.leasehold.testkit.EmbeddedCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowTransactionTest {
  private static final int BYTES = 200_000;

  /** Takes as long as the codec of a few large values can on a busy machine. */
  private static final Transaction<Void, Void> GROW =
      new Transaction<>(
          "grow",
          1,
          Codecs.none(),
          Codecs.none(),
          (cells, unused) -> {
            long endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(5800);
            while (System.nanoTime() < endNanos) {
              LockSupport.parkNanos(endNanos - System.nanoTime());
            }
            for (int i = 0; i < cells.size(); i++) {
              byte[] value = cells.<byte[]>at(i).get();
              cells.<byte[]>at(i).set(Arrays.copyOf(value, value.length + 1));
            }
            return null;
          });

  @AutoClose private final EmbeddedCluster cluster = EmbeddedCluster.start();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneOnLargeValuesKeepsItsLoansUntilItsCodeHasRun(boolean registered) {
    List<Leasehold> members = List.of(join(registered), join(registered));
    List<TableKey<byte[]>> keys = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      vaults(members.get(i % 2)).put("v" + i, new byte[BYTES]);
      vaults(members.get(i % 2)).prefer("v" + i);
      keys.add(vaults(members.get(0)).key("v" + i));
    }

    members.get(0).transact(GROW, keys, null);

    assertThat(keys).allSatisfy(key -> assertThat(key.table().get(key.key())).hasSize(BYTES + 1));
  }

  private Leasehold join(boolean registered) {
    return cluster.member(
        builder -> {
          builder.movePolicy(MovePolicy.NEVER_MOVE).timeout(Duration.ofSeconds(60));
          if (registered) {
            builder.register(GROW);
          }
        });
  }

  private static Table<byte[]> vaults(Leasehold member) {
    return member.table("vault", Codecs.bytes());
  }
}
