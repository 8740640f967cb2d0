package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/** What the coordinator hears and says about a change of shape. These have tags 188-191. */
public final class PlanMessages {
  private static final int RESHAPE = 188;

  public static final Message.Reader READER =
      Messages.declaredIn(PlanMessages.class)
          .or((tag, in) -> tag == RESHAPE ? new Reshape(Tier.get(in), Plan.getChanges(in)) : null);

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
  @Tag(189)
  public record Progress(Plan plan, long copied, String problem) implements Reshaping {}

  /** Tells a group the map, and its move if it is to make one. It answers with a {@link Report}. */
  @Tag(190)
  public record Survey(@Fixed int group, RangeMap map, @Nullable Move move) implements Reshaping {}

  /**
   * How a group stands.
   *
   * @param needed whether it has keys, or outcomes that others must learn
   */
  @Tag(191)
  public record Report(RangeMap map, boolean moving, boolean needed, long copied)
      implements Reshaping {}
}
