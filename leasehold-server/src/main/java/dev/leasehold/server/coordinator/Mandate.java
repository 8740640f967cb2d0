package dev.leasehold.server.coordinator;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.fence.FenceMessages.AcceptSettings;
import dev.leasehold.server.fence.FenceMessages.AskFence;
import dev.leasehold.server.fence.FenceMessages.CopyIsDue;
import dev.leasehold.server.fence.FenceMessages.Fence;
import dev.leasehold.server.fence.FenceMessages.SettingsLeft;
import dev.leasehold.server.fence.Generation;
import dev.leasehold.server.replication.GroupClock;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The coordinator's right to serve: the generation that the store has granted it. This is the
 * replicated state. {@link MandateLeader} obtains it, and {@link Assurance} knows whether it can
 * have been lost unseen.
 */
public final class Mandate implements LeasePart {
  private static final byte MARK = 'G';
  private static final String FILE = "mandate";
  private static final String FORMAT = "Leasehold coordinator mandate";

  /** The ordinals are stored. */
  enum Stage {
    /** No generation has been logged. */
    NONE,
    /** One is chosen. Nobody is admitted until the store is fenced and earlier leases are over. */
    FENCING,
    /** The group had members before it logged one, and serves while it fences the store. */
    UPGRADING,
    GRANTED,
    /** The store serves another coordinator. No stage follows. */
    SUPERSEDED
  }

  /** The whole state, which is also what each log entry holds. */
  record State(Stage stage, Fence fence) {
    static final State NONE = new State(Stage.NONE, Fence.NONE);

    byte[] toBytes() {
      return Wire.toBytes(
          out -> {
            out.writeByte(MARK).writeByte(Blocks.VERSION).writeByte(stage.ordinal());
            out.writeInt(fence.generation()).writeLong(fence.coordinator());
          });
    }

    static State of(byte[] bytes) {
      Buffer in = new Buffer(bytes).skipBytes(1);
      Blocks.checkVersion("a mandate", in.readUnsignedByte());
      return new State(
          Wire.getEnum(in, List.of(Stage.values())), new Fence(in.readInt(), in.readLong()));
    }
  }

  final Context context;
  final Assurance assurance;
  final FactsCopy facts;
  final GroupClock clock;

  /** The cluster file's generation, below which none is chosen. */
  final int listed;

  final boolean hasShards;
  private IntPredicate isRegistered = shard -> true;
  private IntPredicate wasNeverTrusted = shard -> false;
  private final Supplier<LeaseTable> leases;
  private final Consumer<RangeMap> heardMap;
  private BooleanSupplier confirmedExternally = () -> false;
  private LongSupplier latestHistory = () -> 0;
  private Consumer<String> onSuperseded = reason -> {};
  private State state = State.NONE;
  private @Nullable MandateLeader leader;

  Mandate(
      Context context,
      Generation listed,
      boolean hasShards,
      Supplier<LeaseTable> leases,
      Consumer<RangeMap> heardMap,
      FactsCopy facts,
      GroupClock clock) {
    this.clock = clock;
    this.facts = facts;
    this.context = context;
    this.assurance = new Assurance(context.env(), context.log());
    this.listed = listed.number();
    this.hasShards = hasShards;
    this.leases = leases;
    this.heardMap = heardMap;
  }

  /** Has a shard fenced, and so put to use, only once it passes this test. */
  public void fencingOnly(IntPredicate registered) {
    isRegistered = registered;
  }

  /** Takes the shards that this coordinator has registered, and has had no trust-disk for. */
  void knowingUntrusted(IntPredicate untrusted) {
    wasNeverTrusted = untrusted;
  }

  /**
   * A shard also waits to be resumed if it cannot tell how its history began. Only a cluster's
   * first coordinator knows of every trust-disk.
   */
  boolean mayHaveLostDisks(int shard) {
    return generation() != Generation.FIRST || !wasNeverTrusted.test(shard);
  }

  /** Takes the highest history of the lease group that any server is known to have a mark of. */
  void knowingLatestHistory(LongSupplier latest) {
    latestHistory = latest;
  }

  /** Says when a store other than the bundled one can be relied on to call {@link #confirmed}. */
  public void confirmedExternallyWhile(BooleanSupplier condition) {
    confirmedExternally = condition;
  }

  /** Has each replica give the reason once it knows that this coordinator will never serve. */
  public void whenSuperseded(Consumer<String> listener) {
    onSuperseded = listener;
  }

  /** Returns the generation of the ids and epochs that this coordinator issues, or 0 if unknown. */
  public int generation() {
    if (state.stage != Stage.NONE) {
      return state.fence.generation();
    }
    int issued = hasHadMembers() ? Generation.ofMember(leases.get().nextMember()) : 0;
    return hasShards ? issued : Math.max(issued, listed);
  }

  /** Hears that the store served this coordinator at some moment after that time. */
  public void confirmed(long sinceNanos) {
    assurance.confirmed(sinceNanos);
  }

  State state() {
    return state;
  }

  boolean hasHadMembers() {
    return !leases.get().isNew();
  }

  /** Whether no earlier coordinator's member can still write, or show a value. */
  public boolean isHeld() {
    return switch (state.stage) {
      case NONE -> hasHadMembers() || generation() == Generation.FIRST;
      case UPGRADING, GRANTED -> true;
      case FENCING, SUPERSEDED -> false;
    };
  }

  /**
   * Whether members may be told its generation. Until every shard has taken that, this rebuild may
   * be abandoned and the next choose the same, which they would then shun. An external store can
   * hear of a coordinator only through them.
   */
  boolean mayBeFollowed() {
    return isHeld() || !hasShards;
  }

  /** Whether it is held, and no later coordinator can have given the members' keys to others. */
  boolean mayRenew() {
    return isHeld() && !mayHaveUnfencedSuccessor() && (!canBeConfirmed() || assurance.holds());
  }

  boolean mayFence(int shard) {
    return isRegistered.test(shard) && !mayHaveUnfencedSuccessor();
  }

  /** A rebuild by release 0.7.2 left no fence, so only the servers' marks tell of it. */
  boolean mayHaveUnfencedSuccessor() {
    return isUpgrading() && latestHistory.getAsLong() > context.log().history();
  }

  private boolean canBeConfirmed() {
    return isUpgrading()
        || (state.stage == Stage.GRANTED && (hasShards || confirmedExternally.getAsBoolean()));
  }

  /** Whether it served shards before there were fences, and has yet to fence them all. */
  boolean isUpgrading() {
    return hasShards && isHeld() && state.stage != Stage.GRANTED;
  }

  @Override
  public boolean admits(Address member) {
    return isHeld() && !mayHaveUnfencedSuccessor();
  }

  @Override
  public boolean serve(Caller caller, Message body) {
    if (body instanceof AskFence) {
      assurance.answer(caller);
      return true;
    } else if (leader != null && body instanceof AcceptSettings word) {
      leader.shards.accept(word);
      caller.reply(context.env(), new SettingsLeft(leader.shards.doubted(), facts.someSettings()));
      return true;
    }
    return false;
  }

  @Override
  public boolean receive(Address from, Message message) {
    if (message instanceof CopyIsDue due) {
      if (leader != null) {
        leader.shards.copyIsDue(due.shard());
      }
      return true;
    }
    return assurance.receive(message);
  }

  @Override
  public long endTurn() {
    long nextNanos = leader == null ? Long.MAX_VALUE : leader.endTurn();

    return canBeConfirmed() ? Math.min(nextNanos, assurance.endTurn(leader != null)) : nextNanos;
  }

  @Override
  public void startedLeading(Rpc rpc) {
    leader = new MandateLeader(this, rpc, heardMap);
  }

  @Override
  public void stoppedLeading() {
    leader = null;
  }

  @Override
  public boolean apply(byte[] entry) {
    if (entry[0] != MARK) {
      return false;
    }
    State next = State.of(entry);
    Invariant.check(state.stage != Stage.SUPERSEDED, "a superseded coordinator stays so");
    Invariant.check(
        next.fence.equals(state.fence) || state.stage == Stage.NONE,
        "a coordinator chooses its generation once");
    become(next);
    return true;
  }

  private void become(State next) {
    state = next;
    if (next.stage == Stage.SUPERSEDED) {
      onSuperseded.accept(
          "This folder is of the coordinator of generation "
              + next.fence.generation()
              + ", and the store has been given to another since. Start the coordinators on the"
              + " folders of the last rebuild. If those are gone or refused too, run"
              + " rebuild-coordinator");
    }
  }

  @Override
  public Role.Snapshot snapshot() {
    State captured = state;
    return directory -> {
      if (captured.stage != Stage.NONE) {
        try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
          file.write(new Buffer(captured.toBytes()));
          file.sync();
        }
      }
    };
  }

  @Override
  public void restore(Path directory) throws IOException {
    state = State.NONE;
    if (Files.exists(directory.resolve(FILE))) {
      try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
        become(State.of(file.require().toArray()));
      }
    }
  }
}
