package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.store.Storage.Entry;
import java.util.List;

/** What the backup and restore commands ask of a shard. A refusal is a negative verdict. */
final class BackupMessages {
  static final Message.Reader READER = Messages.declaredIn(BackupMessages.class);

  private BackupMessages() {}

  /**
   * Asks a shard to take no new commit for a moment, and to answer once it has ended all others.
   */
  @Tag(91)
  @Fixed
  record Hold(long backup) implements Message {}

  /** Answers a {@link Hold} with a ticket that only this leader accepts. */
  @Tag(92)
  @Fixed
  record Held(long ticket) implements Message {}

  /** Asks a held shard to keep a view of its records. */
  @Tag(93)
  @Fixed
  record Cut(long ticket) implements Message {}

  /** Ends a hold. It is accepted only if the hold was unbroken until then. */
  @Tag(94)
  @Fixed
  record Release(long ticket) implements Message {}

  /** Asks for the view's next page. */
  @Tag(95)
  @Fixed
  record Scan(long ticket, byte[] from) implements Message {}

  /** Answers a {@link Scan}. An empty page is the last. */
  @Tag(96)
  record Page(List<Entry> entries) implements Message {}

  /**
   * Adds records to an unused shard, which serves no member from the first load to the last.
   *
   * @param horizonMillis the backup's horizon; in the check, the caller's wall time
   */
  @Tag(97)
  @Fixed
  record Load(long backup, List<Entry> entries, Stage stage, long versionFloor, long horizonMillis)
      implements Message {
    enum Stage {
      /** Changes nothing, so that no shard is closed to members when another would refuse. */
      CHECK,
      ADD,
      LAST
    }
  }

  /**
   * Answers the check of a backup that the shard has loaded to its end, and so serves.
   *
   * @param used whether a member has claimed a key there since
   */
  @Tag(207)
  record Loaded(boolean used) implements Message {}

  /** Gives a shard that is loading a backup its tables' settings, before any record of history. */
  @Tag(198)
  record LoadHistory(@Fixed long backup, HistoryTables tables) implements Message {}
}
