package dev.leasehold.server.fence;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Fixed;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.reshape.Move;
import dev.leasehold.store.HistorySetting;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the lease group's leader reads and raises a shard's fence, and its {@link StoreFacts}. */
public final class FenceMessages {
  public static final Message.Reader READER = Messages.declaredIn(FenceMessages.class);

  /** What an operator is told after the name of a shard that waits for a {@link Resume}. */
  public static final String AWAITS_RESUME =
      "serves once the coordinator has given it the settings of history and feeds back. For that, another shard that is whole must answer, or all of the others. If status does not name a command, none is needed.";

  /** The same, of one that is among {@link SettingsLeft#doubted}. */
  public static final String LACKS_SETTINGS =
      "serves nothing, since no shard is whole and the coordinator's copy of the settings of history and feeds may lack some. Writes could go unrecorded. Stop every member, and run trust-disk --accept-loss --accept-lost-settings on one of its servers. Then run keep-history, keep-changes and each topic's keepFor again before any member writes.";

  private FenceMessages() {}

  /**
   * Asks the lease group's leader for {@link FenceIs}. A follower is answered only while that knows
   * the store's fence to be their own.
   */
  @Tag(210)
  public record AskFence() implements Message {}

  /**
   * The coordinator that a shard serves. As a request and as a log step, it replaces a fence of a
   * strictly lower generation. It is answered with {@link FenceIs} either way.
   *
   * @param coordinator a random number, which tells apart two that have chosen one generation
   */
  @Tag(211)
  public record Fence(int generation, @Fixed long coordinator) implements Message {
    /** That of a shard which has never been fenced. */
    public static final Fence NONE = new Fence(0, 0);
  }

  /**
   * How a shard stands.
   *
   * @param highest the highest generation of its fence and of the claims that it has taken since
   * @param blank whether no key has ever been claimed, loaded or moved there
   * @param sealed the move whose keys its target may be serving already, though the map lags
   */
  @Tag(212)
  public record FenceIs(
      Fence fence, int highest, boolean blank, RangeMap map, @Nullable Move sealed)
      implements Message {}

  /** Asks a shard for {@link ShardIs}, with its facts. */
  @Tag(251)
  public record AskShard() implements Message {}

  /**
   * How a shard stands, and what it knows.
   *
   * @param waitingIn the history in which it waits for a {@link Resume}, or 0
   * @param facts null if they are as they were last heard
   */
  @Tag(252)
  public record ShardIs(FenceIs standing, long waitingIn, @Nullable StoreFacts facts)
      implements Message {}

  /**
   * An {@link AskShard} from a coordinator that says what it has logged, so that the shard
   * acknowledges no setting before that. It is answered with {@link WaitsForCopy}.
   *
   * @param heard the digest of the facts that the shard last told, or 0
   * @param copied the {@link StoreFacts#settingsDigest} of the shard's that it last logged, or 0
   */
  @Tag(153)
  public record AskToCopy(@Fixed long heard, @Fixed long copied) implements Message {}

  /** Each setting that the shard acknowledges is in this answer, or is first copied. */
  @Tag(154)
  public record WaitsForCopy(ShardIs shard) implements Message {}

  /**
   * Stands for a {@link WaitsForCopy} from a shard with too many settings for one answer. It tells
   * some, and the next ones once those are logged. Its {@link WaitsForCopy} has only the rest.
   */
  @Tag(570)
  public record SomeSettings(ShardIs shard) implements Message {
    @Override
    public @Nullable Message at(Level level) {
      return level.has(Level.V0_13) ? this : null;
    }
  }

  /** Has the coordinator ask the shard at once, since a caller waits. It has no answer. */
  @Tag(155)
  public record CopyIsDue(int shard) implements Message {}

  /**
   * An operator's word that a shard which waits in this history may serve with the {@link
   * SettingsLeft}, which are the answer.
   */
  @Tag(157)
  public record AcceptSettings(int shard, long history) implements Message {
    /** Accepts nothing, and so only asks. */
    public static final AcceptSettings NONE = new AcceptSettings(0, 0);
  }

  /**
   * The settings that the coordinator knows of, as far as they are on, and at most a thousand.
   *
   * @param doubted the shards that wait for {@link AcceptSettings}, since there may have been more
   */
  @Tag(158)
  public record SettingsLeft(List<Integer> doubted, List<HistorySetting> settings)
      implements Message {}

  /**
   * Lets a shard serve in a history that trust-disk began, as a request and as a log step. It is
   * answered with {@link ShardIs}.
   *
   * @param versionFloor the version to which each of its keys jumps
   * @param timeMillis from when a table's history is whole, if the shard has lost that
   */
  @Tag(253)
  public record Resume(
      long history, long versionFloor, long timeMillis, List<HistorySetting> settings)
      implements Message {
    /** The rest go ahead of it, in {@link Regain}. */
    public static final int MOST_SETTINGS = 200_000;
  }

  /**
   * Gives a shard the settings of a {@link Resume}, and does not let it serve yet. It is a request
   * and a log step. It is answered with {@link Regained}, or as a {@link Resume} is if it was not
   * obeyed.
   */
  @Tag(571)
  public record Regain(Resume some) implements Message {
    @Override
    public Message at(Level level) {
      return level.has(Level.V0_13) ? this : new AskShard();
    }
  }

  @Tag(572)
  public record Regained(FenceIs standing) implements Message {}
}
