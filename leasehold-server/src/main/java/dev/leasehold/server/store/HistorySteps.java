package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.store.Storage.Entry;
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
   * Deletes records that erasures hide, and then the marks that hide no more. It does nothing if
   * keys have moved since they were looked up, or are about to.
   *
   * @param marks each is deleted only if it still has this value
   */
  @Tag(200)
  record Scrub(long mapVersion, List<byte[]> records, List<Entry> marks) implements Message {}

  /** Takes an erased key's arguments out of the records that these mentions name. */
  @Tag(201)
  record Blank(Key erased, long upToLife, List<byte[]> mentions) implements Message {}
}
