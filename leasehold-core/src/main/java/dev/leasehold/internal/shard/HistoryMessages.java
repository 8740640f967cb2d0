package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.List;

/**
 * What a member asks a shard or a gateway about history. A request with a map goes to every shard,
 * and is about the keys that this map gives it.
 */
public final class HistoryMessages {
  static final Message.Reader READER = Messages.declaredIn(HistoryMessages.class);

  private HistoryMessages() {}

  /** Asks for {@link Store#readHistory}. */
  @Tag(192)
  public record ReadHistory(HistoryQuery query) implements Message {}

  /**
   * Answers a {@link ReadHistory}.
   *
   * @param inUse false if no part of the store can have a record of any table
   */
  @Tag(193)
  public record HistoryRead(WirePage written, boolean inUse) implements Message {
    public HistoryRead(HistoryQuery.Page page, boolean inUse) {
      this(new WirePage(page), inUse);
    }

    public HistoryQuery.Page page() {
      return written.page;
    }
  }

  /** Asks for {@link Store#setHistory}. */
  @Tag(194)
  public record KeepHistory(HistorySetting setting, RangeMap map) implements Message {}

  /** Answers a {@link KeepHistory} with its table's setting, or a {@link ListHistory} with all. */
  @Tag(195)
  public record HistorySettings(List<HistorySetting> settings) implements Message {}

  /** Asks for {@link Store#historySettings}. */
  @Tag(196)
  public record ListHistory(RangeMap map) implements Message {}

  /** Asks for {@link Store#eraseArguments}. It is answered by a verdict. */
  @Tag(197)
  public record EraseArguments(Key erased, long upToLife, RangeMap map) implements Message {}

  /** A page, whose records are written as they are in a commit. */
  public record WirePage(HistoryQuery.Page page) {
    static void put(Buffer out, WirePage written) {
      HistoryQuery.Page page = written.page;
      Store.Reading reading = page.reading();
      HistoryForm.putSetting(out, page.setting());
      Wire.putNumber(out, page.horizonMillis());
      out.writeBoolean(reading != null);
      if (reading != null) {
        Encodings.putRow(out, reading.row());
        out.writeLong(reading.waitNanos()).writeLong(reading.horizonMillis());
      }
      Wire.putList(out, page.records(), HistoryForm::putRecord);
      out.writeBoolean(page.more());
    }

    static WirePage get(Buffer in) {
      return new WirePage(
          new HistoryQuery.Page(
              HistoryForm.getSetting(in),
              Wire.getNumber(in),
              in.readBoolean()
                  ? new Store.Reading(Encodings.getRow(in), in.readLong(), in.readLong())
                  : null,
              Wire.getList(in, HistoryForm::getRecord),
              in.readBoolean()));
    }
  }
}
