package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.List;

/** What the two groups of a move say to each other, and what they log. These have tags 178-187. */
public final class MoveMessages {
  private static final int BEGIN = 178;
  private static final int PAGE = 179;
  private static final int ADOPT = 180;
  private static final int ABANDON = 181;
  private static final int SESSION = 182;
  private static final int LEARN = 183;
  private static final int SEAL = 184;
  private static final int UNSEAL = 185;
  private static final int DROP = 186;
  private static final int SWEPT = 187;

  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case BEGIN -> new Begin(Wire.getNumber(in), in.readInt(), RangeMap.get(in));
            case PAGE -> new Page(Wire.getNumber(in), Wire.getNumber(in), Item.getAll(in));
            case ADOPT ->
                new Adopt(
                    Wire.getNumber(in),
                    Wire.getNumber(in),
                    Item.getAll(in),
                    RangeMap.get(in),
                    Wire.getBytes(in));
            case ABANDON -> new Abandon(Wire.getNumber(in));
            case SESSION -> new Session(Wire.getNumber(in), Wire.getNumber(in), RangeMap.get(in));
            case LEARN -> new Learn(RangeMap.get(in));
            case SEAL -> new Seal(Wire.getNumber(in), Move.get(in));
            case UNSEAL -> new Unseal(Wire.getNumber(in));
            case DROP -> new Drop(Wire.getNumber(in), Item.getAll(in));
            case SWEPT -> new Swept(Wire.getNumber(in));
            default -> null;
          };

  private MoveMessages() {}

  /** What a group's log holds about moves. {@link Holdings} applies it. */
  public interface Step extends Reshaping {}

  /** A step that the source asks of the target. */
  interface Order extends Step {}

  /** Opens a session, and closes any other. A resend has the same nonce. */
  record Begin(long nonce, int target, RangeMap base) implements Order {
    @Override
    public int tag() {
      return BEGIN;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, nonce);
      out.writeInt(target);
      RangeMap.put(out, base);
    }
  }

  /** Carries records. The pages of a session are numbered from zero. */
  record Page(long session, long number, List<Item> items) implements Order {
    @Override
    public int tag() {
      return PAGE;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, session);
      Wire.putNumber(out, number);
      Item.putAll(out, items);
    }
  }

  /** Carries the last page, and has the target serve the range. */
  record Adopt(long session, long number, List<Item> items, RangeMap next, byte[] floors)
      implements Order {
    @Override
    public int tag() {
      return ADOPT;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, session);
      Wire.putNumber(out, number);
      Item.putAll(out, items);
      RangeMap.put(out, next);
      Wire.putBytes(out, floors);
    }
  }

  /** Closes a session for good, so that its range cannot be adopted any more. */
  record Abandon(long session) implements Order {
    @Override
    public int tag() {
      return ABANDON;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, session);
    }
  }

  /** Answers an {@link Order}: the target's open session, or zero, and its map, just afterwards. */
  record Session(long open, long nonce, RangeMap map) implements Reshaping {
    @Override
    public int tag() {
      return SESSION;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, open);
      Wire.putNumber(out, nonce);
      RangeMap.put(out, map);
    }
  }

  /** Takes up a newer map, which ends a seal. */
  record Learn(RangeMap map) implements Step {
    @Override
    public int tag() {
      return LEARN;
    }

    @Override
    public void write(Buffer out) {
      RangeMap.put(out, map);
    }
  }

  /** Stops serving the keys of a move. */
  record Seal(long session, Move move) implements Step {
    @Override
    public int tag() {
      return SEAL;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, session);
      Move.put(out, move);
    }
  }

  /** Serves them again, since the target will never adopt them in this session. */
  record Unseal(long session) implements Step {
    @Override
    public int tag() {
      return UNSEAL;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, session);
    }
  }

  /** Deletes records of keys that the group does not have. */
  record Drop(long sweep, List<Item> items) implements Step {
    @Override
    public int tag() {
      return DROP;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, sweep);
      Item.putAll(out, items);
    }
  }

  /** Says that no such record is left. */
  record Swept(long sweep) implements Step {
    @Override
    public int tag() {
      return SWEPT;
    }

    @Override
    public void write(Buffer out) {
      Wire.putNumber(out, sweep);
    }
  }
}
