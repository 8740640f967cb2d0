package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Cell;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.internal.actor.Clock;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** A key does not count as keeping a result if the call has shortened its life. */
class ExpiringResultTest {
  record Item(String kind) {}

  private static final Codec<Item> ITEM = Codecs.json(Item.class);
  private static final long LIFE_MILLIS = 60_000;

  private final Clock clock = Clock.SYSTEM.stopped();

  private int keeper(long expiresMillis, Consumer<Cell<Item>> body) {
    Command<Item, Void, Item> claim =
        new Command<>(
            "claim",
            1,
            Codecs.none(),
            ITEM,
            (cell, none) -> {
              body.accept(cell);
              return cell.get();
            });
    Effect effect =
        Effect.of(
            Logic.of(claim, Value.ABSENT).living(List.of(LIFE_MILLIS)),
            List.of(ITEM),
            List.of(Writes.json("{'kind':'axe'}").expiringAt(expiresMillis)),
            clock);
    assertThat(effect.cause()).isNull();
    return KeptResults.keeperOf(effect.result());
  }

  @Test
  void aShorterLifeKeepsNothing() {
    assertThat(keeper(ExpiryHeader.NEVER, cell -> cell.expireAfter(Duration.ofSeconds(2))))
        .isNegative();
    assertThat(keeper(ExpiryHeader.NEVER, cell -> cell.set(cell.get()))).isNegative();
  }

  @Test
  void anUnchangedOrLongerOneDoes() {
    assertThat(keeper(ExpiryHeader.NEVER, cell -> {})).isZero();
    assertThat(keeper(clock.birthMillis() + LIFE_MILLIS / 2, cell -> cell.set(cell.get())))
        .isZero();
  }
}
