package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What the coordinator hears and says about a change of shape. These have tags 188-191. */
public final class PlanMessages {
  private static final int RESHAPE = 188;
  private static final int PROGRESS = 189;
  private static final int SURVEY = 190;
  private static final int REPORT = 191;

  public static final Message.Reader READER =
      (tag, in) ->
          switch (tag) {
            case RESHAPE -> new Reshape(Tier.get(in), Plan.getChanges(in));
            case PROGRESS -> new Progress(Plan.get(in), Wire.getNumber(in), Wire.getString(in));
            case SURVEY -> new Survey(in.readInt(), RangeMap.get(in), Move.getOptional(in));
            case REPORT ->
                new Report(
                    RangeMap.get(in), in.readBoolean(), in.readBoolean(), Wire.getNumber(in));
            default -> null;
          };

  private PlanMessages() {}

  /**
   * Asks the lease group to add the groups that have replicas here and to remove those that have
   * none. With no changes it only asks for the {@link Progress}.
   */
  public record Reshape(Tier tier, SortedMap<Integer, List<Address>> changes) implements Reshaping {
    @Override
    public int tag() {
      return RESHAPE;
    }

    @Override
    public void write(Buffer out) {
      out.writeByte(tier.ordinal());
      Plan.putChanges(out, changes);
    }
  }

  /**
   * Answers a {@link Reshape}.
   *
   * @param copied the records that the present move has copied
   * @param problem why the change was refused, or empty
   */
  public record Progress(Plan plan, long copied, String problem) implements Reshaping {
    @Override
    public int tag() {
      return PROGRESS;
    }

    @Override
    public void write(Buffer out) {
      Plan.put(out, plan);
      Wire.putNumber(out, copied);
      Wire.putString(out, problem);
    }
  }

  /** Tells a group the map, and its move if it is to make one. It answers with a {@link Report}. */
  public record Survey(int group, RangeMap map, @Nullable Move move) implements Reshaping {
    @Override
    public int tag() {
      return SURVEY;
    }

    @Override
    public void write(Buffer out) {
      out.writeInt(group);
      RangeMap.put(out, map);
      Move.putOptional(out, move);
    }
  }

  /**
   * How a group stands.
   *
   * @param needed whether it has keys, or outcomes that others must learn
   */
  public record Report(RangeMap map, boolean moving, boolean needed, long copied)
      implements Reshaping {
    @Override
    public int tag() {
      return REPORT;
    }

    @Override
    public void write(Buffer out) {
      RangeMap.put(out, map);
      out.writeBoolean(moving);
      out.writeBoolean(needed);
      Wire.putNumber(out, copied);
    }
  }
}
