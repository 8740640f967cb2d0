package dev.leasehold.server.reshape;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.reshape.MoveMessages.Abandon;
import dev.leasehold.server.reshape.MoveMessages.Adopt;
import dev.leasehold.server.reshape.MoveMessages.Begin;
import dev.leasehold.server.reshape.MoveMessages.Drop;
import dev.leasehold.server.reshape.MoveMessages.Learn;
import dev.leasehold.server.reshape.MoveMessages.Page;
import dev.leasehold.server.reshape.MoveMessages.Seal;
import dev.leasehold.server.reshape.MoveMessages.Swept;
import dev.leasehold.server.reshape.MoveMessages.Unseal;
import dev.leasehold.store.Key;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The target's and the source's rules, for steps that come late, twice or out of order. */
class HoldingsTest {
  private static final RangeMap BASE =
      RangeMap.founding(List.of(List.of(new Address("a", 1)), List.of(new Address("b", 1))));
  private static final Move MOVE = Move.of(BASE, 0, 1, RangeMap.SPACE / 2);
  private static final Key MOVING = keyOf(0);
  private static final Key STAYING = keyOf(1);

  /** A sealed source of version 1 of the format. */
  private static final String STORED =
      "01000201016100010101620001020000808080800801010000000000000001010201016100010101620001010001000000000000000300000000000000000000000000000000000000000000000000000000000000000000";

  private final Records records = new Records();
  private final Holdings source = new Holdings(0, BASE);
  private final Holdings target = new Holdings(1, BASE);

  @Test
  void aRangeIsServedByOneGroupAtMost() {
    apply(target, new Begin(7, 1, BASE), new Page(1, 0, items(MOVING)));
    assertThat(List.of(source.serves(MOVING), target.serves(MOVING))).containsExactly(true, false);
    apply(source, new Seal(1, MOVE));
    assertThat(source.serves(MOVING)).isFalse();
    apply(target, adopt(1, 1));
    apply(source, new Learn(target.map()), new Unseal(1));
    assertThat(List.of(source.serves(MOVING), target.serves(MOVING))).containsExactly(false, true);
    assertThat(source.sweepDue()).isPositive();
  }

  @Test
  void anAbandonedSessionIsNeverAdoptedThoughAllOfItIsRepeated() {
    apply(target, new Begin(7, 1, BASE), new Abandon(1));
    apply(target, new Begin(7, 1, BASE), adopt(1, 0));
    assertThat(target.serves(MOVING)).isFalse();
  }

  @Test
  void aRangeWithAPageMissingIsNotAdopted() {
    apply(target, new Begin(7, 1, BASE), adopt(1, 1), new Page(1, 0, items(MOVING)), adopt(1, 1));
    assertThat(target.serves(MOVING)).isFalse();
  }

  @Test
  void aLatePageChangesNothing() {
    Page first = new Page(1, 0, items(MOVING));
    apply(
        target,
        new Begin(7, 1, BASE),
        first,
        new Page(1, 1, List.of(Item.gone(first.items().get(0).key()))),
        first);
    apply(target, adopt(1, 2), first);
    assertThat(records.keys).isEmpty();
  }

  @Test
  void whatAFailedCopyLeftIsSweptBeforeTheNextBegins() {
    apply(
        target,
        new Begin(7, 1, BASE),
        new Page(1, 0, items(MOVING, STAYING)),
        new Begin(8, 1, BASE));
    assertThat(target.session().open()).isZero();

    List<Item> all = items(MOVING, STAYING).stream().map(item -> Item.gone(item.key())).toList();
    apply(
        target,
        new Drop(target.sweepDue(), all),
        new Swept(target.sweepDue()),
        new Begin(8, 1, BASE));
    assertThat(records.keys).containsExactly(STAYING);

    apply(target, new Page(2, 0, items(MOVING)), new Drop(1, all));
    assertThat(records.keys).contains(MOVING);
  }

  @Test
  void onlyAGroupThatLostEverythingTakesRangesFromAMapAlone() {
    apply(source, new Learn(MOVE.next()));
    apply(target, new Learn(MOVE.next()));
    assertThat(List.of(source.map(), target.map())).containsOnly(BASE);

    records.blank = true;
    apply(target, new Learn(MOVE.next()));
    assertThat(target.serves(MOVING)).isTrue();
  }

  @Test
  void theStoredFormIsStable() {
    assertThat(source.toBytes()).isEmpty();
    apply(source, new Seal(3, MOVE));
    assertThat(HexFormat.of().formatHex(source.toBytes())).isEqualTo(STORED);
    assertThat(target.restored(HexFormat.of().parseHex(STORED)).seal())
        .isEqualTo(new Seal(3, MOVE));
  }

  private void apply(Holdings holdings, MoveMessages.Step... steps) {
    for (MoveMessages.Step step : steps) {
      holdings.apply(step, records);
    }
  }

  private static Adopt adopt(long session, long number) {
    return new Adopt(session, number, List.of(), MOVE.next(), new byte[0]);
  }

  private static List<Item> items(Key... keys) {
    return Stream.of(keys)
        .map(key -> new Item(key.name().getBytes(StandardCharsets.UTF_8), new byte[1]))
        .toList();
  }

  private static Key keyOf(int group) {
    return IntStream.range(0, 100)
        .mapToObj(i -> new Key("t", "k" + i))
        .filter(key -> BASE.groupOf(key) == group)
        .findFirst()
        .orElseThrow();
  }

  static final class Records implements Cargo {
    final Set<Key> keys = new HashSet<>();
    boolean blank;

    @Override
    public Key keyOf(byte[] recordKey) {
      return new Key("t", new String(recordKey, StandardCharsets.UTF_8));
    }

    @Override
    public void put(Item item) {
      keys.remove(keyOf(item.key()));
      if (!item.isGone()) {
        keys.add(keyOf(item.key()));
      }
    }

    @Override
    public byte[] floors() {
      return new byte[0];
    }

    @Override
    public void adopt(byte[] floors, RangeMap before) {}

    @Override
    public boolean isBlank() {
      return blank;
    }

    @Override
    public Scan scan(Predicate<Key> wanted, byte[] rest) {
      throw new UnsupportedOperationException("Only a leader scans");
    }

    @Override
    public void watch(Consumer<Item> watcher) {}

    @Override
    public boolean isUnsettled(Predicate<Key> some) {
      return false;
    }

    @Override
    public boolean owesOutcomes() {
      return false;
    }
  }
}
