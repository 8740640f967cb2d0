package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.store.Storage.Entry;
import java.util.List;
import org.jspecify.annotations.Nullable;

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

  /** Asks a held shard to keep a view of its records. It is logged, so every replica does. */
  @Tag(93)
  @Fixed
  record Cut(long ticket) implements Message {}

  /** Ends a hold. It is accepted only if the hold was unbroken until then. */
  @Tag(94)
  @Fixed
  record Release(long ticket) implements Message {}

  /** Has all replicas keep their views for another minute. */
  @Tag(661)
  @Fixed
  record Keep(long ticket) implements Message {}

  /** A request that any replica answers if it has the view. */
  sealed interface Reading extends Message {
    long ticket();
  }

  /** Asks what there is to copy. */
  @Tag(662)
  @Fixed
  record Outline(long ticket) implements Reading {}

  /**
   * Answers an {@link Outline} with the shard's own number, its summary, and all its records.
   *
   * @param summary empty if it is too large, and so must be asked for with {@link ReadSummary}
   */
  @Tag(663)
  record Outlined(int shard, byte[] summary, List<Stretch> stretches) implements Message {}

  /** Asks for a piece of the summary. */
  @Tag(720)
  record ReadSummary(@Fixed long ticket, int offset) implements Reading {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_13) ? this : null;
    }
  }

  /**
   * Answers a {@link ReadSummary}.
   *
   * @param checksum that of the whole summary. Replicas' summaries differ in parts that are their
   *     own
   */
  @Tag(721)
  record SummaryPiece(@Fixed long checksum, int wholeBytes, byte[] piece) implements Message {}

  /** The records from one key up to, and not including, another. */
  record Stretch(byte[] from, byte[] to) {}

  /** Asks for the start of each of these stretches. */
  @Tag(664)
  record Copy(@Fixed long ticket, List<Stretch> stretches) implements Reading {}

  /** Answers a {@link Copy} for the first stretches, and at least for one. */
  @Tag(665)
  record Copied(List<Part> parts) implements Message {}

  /**
   * The start of a stretch.
   *
   * @param next where the stretch goes on
   * @param page the records that a backup keeps of it, packed for the file; empty if there are none
   */
  record Part(byte[] next, long rows, byte[] page) {}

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

  /**
   * Gives a shard that is loading a backup some of its tables' settings, before any record of
   * history.
   */
  @Tag(198)
  record LoadHistory(@Fixed long backup, HistoryTables tables) implements Message {}
}
