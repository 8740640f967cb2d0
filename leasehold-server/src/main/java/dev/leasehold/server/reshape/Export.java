package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.MoveMessages.Abandon;
import dev.leasehold.server.reshape.MoveMessages.Adopt;
import dev.leasehold.server.reshape.MoveMessages.Begin;
import dev.leasehold.server.reshape.MoveMessages.BeginUnder;
import dev.leasehold.server.reshape.MoveMessages.Define;
import dev.leasehold.server.reshape.MoveMessages.FloorsPage;
import dev.leasehold.server.reshape.MoveMessages.Learn;
import dev.leasehold.server.reshape.MoveMessages.Mark;
import dev.leasehold.server.reshape.MoveMessages.OfferFloors;
import dev.leasehold.server.reshape.MoveMessages.Reopen;
import dev.leasehold.server.reshape.MoveMessages.Round;
import dev.leasehold.server.reshape.MoveMessages.Seal;
import dev.leasehold.server.reshape.MoveMessages.Session;
import dev.leasehold.server.reshape.MoveMessages.Shipment;
import dev.leasehold.server.reshape.MoveMessages.Step;
import dev.leasehold.server.reshape.MoveMessages.Strained;
import dev.leasehold.server.reshape.MoveMessages.TakesFloors;
import dev.leasehold.server.reshape.MoveMessages.Unready;
import dev.leasehold.server.reshape.MoveMessages.Unseal;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try by a source's leader at a move. If its replica has the {@link Trail} of an earlier try,
 * and the target still has what that sent, it goes on from there.
 */
final class Export {
  private static final Logger LOG = LoggerFactory.getLogger(Export.class);

  /** A shipment costs a synced round at the target, so the scan goes on until it has this much. */
  private static final long LEAST_SHIPMENT_BYTES = 128 << 10;

  /**
   * The changes that may be left at the seal. It grows with each round that leaves more, since a
   * busy range never has so few.
   */
  private static final long FIRST_REST_BYTES = 256 << 10;

  private static final long MOST_REST_BYTES = 16 << 20;

  /** How long transactions get to end by themselves after the seal, and then to be aborted. */
  private static final long GRACE_NANOS = 30 * Timing.MILLISECOND_NANOS;

  /**
   * When the first seal is given up. Slow commits need longer, so each further one gets twice the
   * time, and comes twice as late.
   */
  private static final long FIRST_SEAL_NANOS = 120 * Timing.MILLISECOND_NANOS;

  private static final int MOST_SEAL_DOUBLINGS = 4;

  private static final long RETRY_NANOS = 250 * Timing.MILLISECOND_NANOS;

  private enum State {
    OPENING,
    COPYING,
    SEALED,
    /** The target may have been asked to adopt, so only its answer can end the seal. */
    DECIDING,
    ENDED
  }

  final Move move;
  private final Env env;
  private final Holdings holdings;
  private final Cargo cargo;
  private final Leadership leader;
  private final ReplicaGroup target;
  private final MapMemory memory;
  private final Cargo.Floors floors;
  private long nonce;

  private State state = State.OPENING;

  /** The earlier try that it goes on with. */
  private @Nullable Trail resumed;

  private @Nullable Copy copy;
  private @Nullable Call call;

  /** Whether a step of the log is awaited. */
  private boolean logging;

  private boolean isTargetStrained;

  /** The definitions that the target has been sent, and whether it is still building by them. */
  private byte[] defined = {};

  private boolean isTargetUnready;

  /** Whether the target takes floors in pages. It is null until that has been asked. */
  private @Nullable Boolean takesFloors;

  /** What the last {@link BeginUnder} has named. A server that has just started may name 0. */
  private OptionalInt generation = OptionalInt.empty();

  private long session;
  private long pages;
  private long copied;
  private long restBytes = FIRST_REST_BYTES;
  private long sealedNanos;
  private int sealDoublings;
  private long resumeNanos;

  Export(
      Move move,
      Env env,
      Holdings holdings,
      Cargo cargo,
      Leadership leader,
      MapMemory memory,
      ReplicaGroup target) {
    this.move = move;
    this.env = env;
    this.holdings = holdings;
    this.cargo = cargo;
    this.leader = leader;
    this.memory = memory;
    this.target = target;
    this.floors = cargo.floorsInPages();
    Trail trail = holdings.trail();
    this.resumed = trail != null && trail.canBeResumed() && trail.move.equals(move) ? trail : null;
    this.nonce = resumed == null ? env.random().nextLong() : resumed.nonce;
  }

  /** Ends the seal that an earlier leader left, which may have asked the target to adopt. */
  void resolve(Seal seal) {
    session = seal.session();
    state = State.DECIDING;
    send(new Abandon(session));
  }

  boolean hasEnded() {
    return state == State.ENDED;
  }

  boolean isCopying() {
    return state == State.COPYING;
  }

  long copied() {
    return copied;
  }

  /** Takes the next steps if it can, and returns when to call it again at the latest. */
  long run(long now) {
    if (holdings.map().version() != move.base()) {
      end();
    } else if (state == State.OPENING && !logging) {
      return open(now);
    } else if (state == State.COPYING && copy != null) {
      return copy(copy, now);
    } else if (state == State.SEALED && copy != null) {
      return finish(copy, now);
    }
    return Long.MAX_VALUE;
  }

  private long open(long now) {
    if (call != null && !generation.equals(memory.generation())) {
      call.cancel();
      call = null;
    }
    if (call == null && now < resumeNanos) {
      return resumeNanos;
    } else if (call == null && resumed != null && cargo.isTidying(resumed.moving)) {
      // It would send records that the next leader has deleted in rounds which are forgotten.
      return Long.MAX_VALUE;
    } else if (call == null) {
      generation = memory.generation();
      if (resumed != null) {
        send(new Reopen(nonce, resumed.reached().session(), resumed.reached().pages()));
      } else if (generation.isPresent()) {
        send(new BeginUnder(generation.getAsInt(), nonce, move.to(), holdings.map()));
      } else {
        send(new Begin(nonce, move.to(), holdings.map()));
      }
    }
    return Long.MAX_VALUE;
  }

  private long copy(Copy from, long now) {
    // A target that falls so far behind could not carry the range's load either.
    if (!from.isWhole(holdings.trail()) || from.outbox.bytes() > Trail.MOST_BYTES) {
      LOG.warn("Group {} begins its copy to group {} again", move.from(), move.to());
      holdings.forgetCopy(cargo);
      end();
      return Long.MAX_VALUE;
    }
    if (call == null && !Arrays.equals(defined, cargo.definitions())) {
      define();
    } else if (call == null
        && from.outbox.bytes() >= (from.isScanned() ? 1 : LEAST_SHIPMENT_BYTES)) {
      List<Parcel> parcels = from.outbox.take();
      copied += parcels.stream().mapToLong(Parcel::count).sum();
      send(new Shipment(session, pages++, parcels));
    }
    if (logging) {
      return Long.MAX_VALUE;
    } else if (from.isScanned() && from.outbox.isEmpty() && call == null) {
      return catchUp(from, now);
    } else if (from.wantsNextRound(now)) {
      nextRound(from);
      return Long.MAX_VALUE;
    }
    return from.read(now, isTargetStrained || cargo.isStrained());
  }

  private long catchUp(Copy from, long now) {
    if (from.trail.present().bytes() > restBytes) {
      restBytes = Math.min(restBytes + restBytes / 8, MOST_REST_BYTES);
      nextRound(from);
    } else if (now < resumeNanos) {
      return resumeNanos;
    } else if (isTargetUnready) {
      define();
    } else if (!floors.isShort() && Boolean.TRUE.equals(takesFloors)) {
      send(new FloorsPage(session, pages++, floors.nextPage()));
    } else if (!floors.isShort()
        && (takesFloors == null || floors.restBytes() > Cargo.Floors.MOST_REST_BYTES)) {
      offerFloors();
    } else if (!cargo.isTidying(move::takes)) {
      log(
          new Seal(session, move),
          () -> {
            state = holdings.isSealed() ? State.SEALED : State.COPYING;
            sealedNanos = env.clock().nanos();
          });
    }
    return Long.MAX_VALUE;
  }

  /**
   * A target with a replica of 0.12.0 needs all floors at once, so large ones wait for its upgrade.
   */
  private void offerFloors() {
    call =
        target.call(
            new OfferFloors(session),
            reply -> {
              call = null;
              if (reply instanceof TakesFloors) {
                takesFloors = true;
                return;
              }
              if (takesFloors == null && floors.restBytes() > Cargo.Floors.MOST_REST_BYTES) {
                LOG.warn(
                    "Group {} has too many topics to move keys to group {} before all servers of that have been upgraded. The move waits",
                    move.from(),
                    move.to());
              }
              takesFloors = false;
              resumeNanos = env.clock().nanos() + RETRY_NANOS;
              if (!(reply instanceof Unready)) {
                heard(reply);
              }
            });
  }

  private void define() {
    defined = cargo.definitions();
    call =
        target.call(
            new Define(session, defined),
            reply -> {
              call = null;
              isTargetUnready = reply instanceof Unready;
              resumeNanos = isTargetUnready ? env.clock().nanos() + RETRY_NANOS : resumeNanos;
              heard(reply instanceof Unready unready ? unready.session() : reply);
            });
  }

  private void nextRound(Copy from) {
    if (call == null) {
      from.confirmed(session, pages, copied);
    }
    log(
        new Round(nonce, move, from.trail.number() + 1, from.reached()),
        () -> {
          if (from.isWhole(holdings.trail())) {
            from.nextRound(env.clock().nanos());
          }
        });
  }

  private long finish(Copy from, long now) {
    Predicate<Key> moving = move::takes;
    Changes rest = from.trail.present();
    if (!cargo.isUnsettled(moving)
        && from.isWhole(holdings.trail())
        && rest.bytes() <= 2 * restBytes + Outbox.SHIPMENT_BYTES) {
      byte[] lastFloors = floors.rest();
      if (lastFloors.length <= Cargo.Floors.MOST_REST_BYTES) {
        state = State.DECIDING;
        send(new Adopt(session, pages, rest.inOrder(), move.next(), lastFloors));
        return Long.MAX_VALUE;
      }
    }
    long endNanos = sealedNanos + (FIRST_SEAL_NANOS << sealDoublings);
    if (now >= endNanos || !cargo.isUnsettled(moving)) {
      state = State.COPYING;
      resumeNanos = now + (RETRY_NANOS << sealDoublings);
      if (now >= endNanos) {
        allowLongerSeal();
      }
      log(new Unseal(session), () -> {});
      return Long.MAX_VALUE;
    }
    if (now - sealedNanos < GRACE_NANOS) {
      return sealedNanos + GRACE_NANOS;
    }
    leader.settle(moving);
    return endNanos;
  }

  private void allowLongerSeal() {
    if (sealDoublings < MOST_SEAL_DOUBLINGS) {
      sealDoublings++;
    } else {
      LOG.warn(
          "Group {} cannot hand its keys to group {}, since transactions on them do not end. Another shard may be down",
          move.from(),
          move.to());
    }
  }

  private void send(Reshaping order) {
    call = target.call(order, this::answered);
  }

  private void answered(Message reply) {
    call = null;
    isTargetStrained = reply instanceof Strained;
    heard(reply instanceof Strained strained ? strained.session() : reply);
  }

  private void heard(Message reply) {
    if (!(reply instanceof Session answer)) {
      // The target has been removed. The map that says so also ends any seal, once it is logged.
      end();
    } else if (answer.map().version() > move.base()) {
      state = State.DECIDING;
      log(new Learn(answer.map()), this::moved);
    } else if (state == State.OPENING) {
      opened(answer);
    } else if (state == State.DECIDING && answer.open() != session) {
      log(new Unseal(session), this::end);
    } else if (state == State.DECIDING) {
      send(new Abandon(session));
    } else if (answer.open() != session) {
      end();
    } else if (copy != null) {
      copy.confirmed(session, pages, copied);
    }
  }

  private void moved() {
    if (copy != null) {
      LOG.info(
          "Group {} has moved {} records to group {}, and held their keys for {} ms",
          move.from(),
          copied,
          move.to(),
          (env.clock().nanos() - sealedNanos) / Timing.MILLISECOND_NANOS);
    }
    end();
  }

  private void opened(Session answer) {
    Trail earlier = resumed;
    if (answer.open() == 0 || answer.nonce() != nonce) {
      resumeNanos = env.clock().nanos() + RETRY_NANOS;
      if (earlier != null) {
        resumed = null;
        nonce = env.random().nextLong();
      }
      return;
    }
    session = answer.open();
    Mark reached = earlier == null ? Mark.START : earlier.reached();
    pages = earlier == null ? 0 : 1;
    copied = reached.copied();
    if (earlier != null) {
      LOG.info("Group {} goes on with its copy after {} records", move.from(), copied);
    }
    // A leader that has been deposed cannot log this, and so sends nothing in the session.
    log(
        new Round(nonce, move, earlier == null ? 1 : earlier.number() + 1, reached),
        () -> {
          Trail trail = holdings.trail();
          if (trail == null || trail.nonce != nonce || !trail.holdsFrom(reached.round() + 1)) {
            end();
          } else {
            state = State.COPYING;
            copy = new Copy(trail, cargo, env.clock().nanos());
          }
        });
  }

  private void log(Step step, Runnable then) {
    logging = true;
    leader.propose(
        step,
        () -> {
          logging = false;
          if (state != State.ENDED) {
            then.run();
          }
        });
  }

  void end() {
    if (state != State.ENDED) {
      state = State.ENDED;
      if (copy != null) {
        copy.close();
      }
      if (call != null) {
        call.cancel();
      }
    }
  }
}
