package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Key;
import java.util.List;

/** The steps about history that only a shard's own leader makes. It has a setting by then. */
final class HistorySteps {
  static final Message.Reader READER = Messages.declaredIn(HistorySteps.class);

  private HistorySteps() {}

  /**
   * Makes every table's periods older.
   *
   * @param elapsedMillis how much time has surely passed since this leader's last such step, or
   *     since it began to lead
   * @param mayDrop false while the shard is sending keys to another
   */
  @Tag(199)
  record Age(long elapsedMillis, @Fixed long wallMillis, boolean mayDrop) implements Message {}

  /**
   * Begins a new period if this one is still open. It comes right after an {@link Age}, so the next
   * counts no time in which the period was open.
   */
  @Tag(722)
  record ClosePeriod(String table, long era, long period) implements Message {}

  /** Takes an erased key's arguments out of the records that these mentions name. */
  @Tag(201)
  record Blank(Key erased, long upToLife, List<byte[]> mentions) implements Message {}
}
