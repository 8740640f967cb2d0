package dev.leasehold.server.store;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.store.Storage.Entry;
import java.util.List;

/** What the backup and restore commands ask of a shard. A refusal is a negative verdict. */
final class BackupMessages {
  private static final int HOLD = 91;
  private static final int HELD = 92;
  private static final int CUT = 93;
  private static final int RELEASE = 94;
  private static final int SCAN = 95;
  private static final int PAGE = 96;
  private static final int LOAD = 97;

  static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case HOLD -> new Hold(in.readLong());
            case HELD -> new Held(in.readLong());
            case CUT -> new Cut(in.readLong());
            case RELEASE -> new Release(in.readLong());
            case SCAN -> new Scan(in.readLong(), Wire.getBytes(in));
            case PAGE -> new Page(Wire.getList(in, Entry::get));
            case LOAD ->
                new Load(
                    in.readLong(),
                    Wire.getList(in, Entry::get),
                    Wire.getEnum(in, List.of(Load.Stage.values())),
                    in.readLong(),
                    in.readLong());
            default -> null;
          };

  private BackupMessages() {}

  /**
   * Asks a shard to take no new commit for a moment, and to answer once it has ended all others.
   */
  record Hold(long backup) implements Message {
    @Override
    public int tag() {
      return HOLD;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(backup);
    }
  }

  /** Answers a {@link Hold} with a ticket that only this leader accepts. */
  record Held(long ticket) implements Message {
    @Override
    public int tag() {
      return HELD;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(ticket);
    }
  }

  /** Asks a held shard to keep a view of its records. */
  record Cut(long ticket) implements Message {
    @Override
    public int tag() {
      return CUT;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(ticket);
    }
  }

  /** Ends a hold. It is accepted only if the hold was unbroken until then. */
  record Release(long ticket) implements Message {
    @Override
    public int tag() {
      return RELEASE;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(ticket);
    }
  }

  /** Asks for the view's next page. */
  record Scan(long ticket, byte[] from) implements Message {
    @Override
    public int tag() {
      return SCAN;
    }

    @Override
    public void write(Buffer out) {
      Wire.putBytes(out.writeLong(ticket), from);
    }
  }

  /** Answers a {@link Scan}. An empty page is the last. */
  record Page(List<Entry> entries) implements Message {
    @Override
    public int tag() {
      return PAGE;
    }

    @Override
    public void write(Buffer out) {
      Wire.putList(out, entries, Entry::put);
    }
  }

  /**
   * Adds records to an unused shard, which serves no member from the first load to the last.
   *
   * @param horizonMillis the backup's horizon; in the check, the caller's wall time
   */
  record Load(long backup, List<Entry> entries, Stage stage, long versionFloor, long horizonMillis)
      implements Message {
    enum Stage {
      /** Changes nothing, so that no shard is closed to members when another would refuse. */
      CHECK,
      ADD,
      LAST
    }

    @Override
    public int tag() {
      return LOAD;
    }

    @Override
    public void write(Buffer out) {
      Wire.putList(out.writeLong(backup), entries, Entry::put);
      out.writeByte(stage.ordinal()).writeLong(versionFloor).writeLong(horizonMillis);
    }
  }
}
