package dev.leasehold.internal.inspect;

import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an operator's command asks a member, and the answers. A member also answers a shard's {@code
 * ReadKey} and {@code FindReceipt} from its own store, which the command may have no way to reach.
 */
public final class InspectMessages {
  /** The most keys that one member names in {@link HotKeys}. */
  public static final int MAX_HOT_KEYS = 200;

  private static final int DESCRIBE = 144;
  private static final int DESCRIPTION = 145;
  private static final int EXPLAIN = 146;
  private static final int EXPLANATION = 147;
  private static final int WATCH = 148;
  private static final int HOT_KEYS = 149;
  private static final int EVICT = 150;

  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case DESCRIBE -> new Describe();
            case DESCRIPTION -> Description.get(in);
            case EXPLAIN -> new Explain(Encodings.getKey(in));
            case EXPLANATION ->
                new Explanation(
                    in.readBoolean() ? Holding.get(in) : null, Wire.getList(in, Departure::get));
            case WATCH -> new Watch();
            case HOT_KEYS -> new HotKeys(Wire.getList(in, KeyRate::get));
            case EVICT -> new Evict(Encodings.getKey(in), in.readLong(), in.readLong());
            default -> null;
          };

  private InspectMessages() {}

  /** Asks for a {@link Description}. */
  public record Describe() implements Message {
    @Override
    public int tag() {
      return DESCRIBE;
    }

    @Override
    public void write(Buffer out) {}
  }

  /**
   * A member's size and activity. The last three count from its process's start.
   *
   * @param member its id; 0 while it has none
   * @param busyKeys keys with a call, a commit or a loan under way
   */
  public record Description(
      long member,
      long keys,
      long bytes,
      long maxBytes,
      long busyKeys,
      long moves,
      long evictions,
      long expiries)
      implements Message {
    static Description get(Buffer in) {
      return new Description(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readLong());
    }

    @Override
    public int tag() {
      return DESCRIPTION;
    }

    @Override
    public void write(Buffer out) {
      out.writeLong(member).writeLong(keys).writeLong(bytes).writeLong(maxBytes);
      out.writeLong(busyKeys).writeLong(moves).writeLong(evictions).writeLong(expiries);
    }
  }

  /** Asks for an {@link Explanation}. */
  public record Explain(Key key) implements Message {
    @Override
    public int tag() {
      return EXPLAIN;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
    }
  }

  /**
   * What a member is doing with a key, if anything, and the times that it remembers giving it up.
   */
  public record Explanation(@Nullable Holding holding, List<Departure> departures)
      implements Message {
    @Override
    public int tag() {
      return EXPLANATION;
    }

    @Override
    public void write(Buffer out) {
      out.writeBoolean(holding != null);
      if (holding != null) {
        Holding.put(out, holding);
      }
      Wire.putList(out, departures, Departure::put);
    }
  }

  /** Asks a member to count its keys' calls for a while, and then to answer {@link HotKeys}. */
  public record Watch() implements Message {
    @Override
    public int tag() {
      return WATCH;
    }

    @Override
    public void write(Buffer out) {}
  }

  /** A member's busiest keys, the busiest first. */
  public record HotKeys(List<KeyRate> rates) implements Message {
    @Override
    public int tag() {
      return HOT_KEYS;
    }

    @Override
    public void write(Buffer out) {
      Wire.putList(out, rates, KeyRate::put);
    }
  }

  /**
   * Has a member free a key, unless it has it at a later epoch. It is answered as {@link Explain}.
   */
  public record Evict(Key key, long member, long epoch) implements Message {
    @Override
    public int tag() {
      return EVICT;
    }

    @Override
    public void write(Buffer out) {
      Encodings.putKey(out, key);
      out.writeLong(member).writeLong(epoch);
    }
  }
}
