package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.ReplicaGroup;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.reshape.MoveMessages.Abandon;
import dev.leasehold.server.reshape.MoveMessages.Adopt;
import dev.leasehold.server.reshape.MoveMessages.Begin;
import dev.leasehold.server.reshape.MoveMessages.BeginUnder;
import dev.leasehold.server.reshape.MoveMessages.Learn;
import dev.leasehold.server.reshape.MoveMessages.Page;
import dev.leasehold.server.reshape.MoveMessages.Seal;
import dev.leasehold.server.reshape.MoveMessages.Session;
import dev.leasehold.server.reshape.MoveMessages.Step;
import dev.leasehold.server.reshape.MoveMessages.Unseal;
import dev.leasehold.store.Call;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One try by a source's leader at a move. Until the seal it exists only in this leader's memory, so
 * after a failure the next try starts from the beginning.
 */
final class Export {
  private static final Logger LOG = LoggerFactory.getLogger(Export.class);
  private static final long PAGE_BYTES = 1 << 20;

  /** A page costs a synced round at the target, so the scan goes on until it has this much. */
  private static final long LEAST_PAGE_BYTES = 128 << 10;

  /** Changes that wait for the scan to reach them are read by the scan instead, beyond this. */
  private static final long REFRESH_BYTES = 32 << 20;

  /** A target that falls so far behind could not carry the range's load either. */
  private static final long GIVE_UP_BYTES = 128 << 20;

  /** The changes that may be left at the seal. Large values that keep changing need the growth. */
  private static final long FIRST_REST_BYTES = 256 << 10;

  private static final long REST_GROWTH_BYTES = 32 << 10;
  private static final long MOST_REST_BYTES = 16 << 20;

  /** How long transactions get to end by themselves after the seal, and then to be aborted. */
  private static final long GRACE_NANOS = 30 * Timing.MILLISECOND_NANOS;

  private static final long LONGEST_SEAL_NANOS = 120 * Timing.MILLISECOND_NANOS;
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
  private final Changes changes = new Changes();
  private final MapMemory memory;
  private final long nonce;

  private State state = State.OPENING;
  private Cargo.@Nullable Scan scan;
  private @Nullable Call call;

  /** Whether a reply or a step of the log is awaited. */
  private boolean waiting;

  /** Whether a page of the scan is. The scan reads ahead while the target takes the page before. */
  private boolean scanning;

  private List<Item> unsent = new ArrayList<>();
  private long unsentBytes;

  /** What the last {@link BeginUnder} has named. A server that has just started may name 0. */
  private OptionalInt generation = OptionalInt.empty();

  private long session;
  private long pages;
  private long copied;
  private long restBytes = FIRST_REST_BYTES;
  private long sealedNanos;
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
    this.nonce = env.random().nextLong();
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

  /** Takes the next step if it can, and returns when to call it again at the latest. */
  long run(long now) {
    if (holdings.map().version() != move.base()
        || (state == State.COPYING && changes.bytes() > GIVE_UP_BYTES)) {
      end();
    } else if (state == State.SEALED) {
      return finish(now);
    } else if (!waiting && now < resumeNanos) {
      return resumeNanos;
    } else if (state == State.OPENING && call != null && !generation.equals(memory.generation())) {
      call.cancel();
      call = null;
      waiting = false;
      return now;
    } else if (!waiting && state == State.OPENING) {
      generation = memory.generation();
      send(
          generation.isPresent()
              ? new BeginUnder(generation.getAsInt(), nonce, move.to(), holdings.map())
              : new Begin(nonce, move.to(), holdings.map()));
    } else if (state == State.COPYING && scan != null) {
      if (!waiting) {
        copy(scan.isDone() && !scanning);
      }
      if (!scanning && !scan.isDone() && unsentBytes < PAGE_BYTES / 2) {
        readAhead(scan);
      }
    }
    return Long.MAX_VALUE;
  }

  private void copy(boolean scanned) {
    if (unsentBytes >= LEAST_PAGE_BYTES || (scanned && !unsent.isEmpty())) {
      sendPage(unsent);
      unsent = new ArrayList<>();
      unsentBytes = 0;
    } else if (scanned && changes.bytes() <= restBytes) {
      if (cargo.isTidying(move::takes)) {
        return;
      }
      log(
          new Seal(session, move),
          () -> {
            state = holdings.isSealed() ? State.SEALED : State.COPYING;
            sealedNanos = env.clock().nanos();
          });
    } else if (scanned) {
      restBytes = Math.min(restBytes + REST_GROWTH_BYTES, MOST_REST_BYTES);
      sendPage(changes.take(null, Math.max(PAGE_BYTES, restBytes)));
    }
  }

  private void readAhead(Cargo.Scan records) {
    byte[] frontier = records.frontier();
    if (frontier != null && changes.bytes() > REFRESH_BYTES) {
      records.refresh();
      changes.forgetFrom(frontier);
    }
    scanning = true;
    records.next(
        page -> {
          scanning = false;
          // The changes come second, since they are newer.
          keep(page);
          keep(changes.take(records.frontier(), 2 * PAGE_BYTES));
        });
  }

  private void keep(List<Item> items) {
    unsent.addAll(items);
    unsentBytes += items.stream().mapToLong(Item::bytes).sum();
  }

  private long finish(long now) {
    Predicate<Key> moving = move::takes;
    if (!cargo.isUnsettled(moving) && changes.bytes() <= 2 * restBytes + PAGE_BYTES) {

      state = State.DECIDING;
      send(
          new Adopt(
              session, pages, changes.take(null, Long.MAX_VALUE), move.next(), cargo.floors()));
      return Long.MAX_VALUE;
    }
    if (now - sealedNanos >= LONGEST_SEAL_NANOS || !cargo.isUnsettled(moving)) {
      state = State.COPYING;
      resumeNanos = now + RETRY_NANOS;
      log(new Unseal(session), () -> {});
      return Long.MAX_VALUE;
    }
    if (now - sealedNanos < GRACE_NANOS) {
      return sealedNanos + GRACE_NANOS;
    }
    leader.settle(moving);
    return sealedNanos + LONGEST_SEAL_NANOS;
  }

  private void sendPage(List<Item> items) {
    copied += items.size();
    send(new Page(session, pages++, items));
  }

  private void send(Reshaping order) {
    waiting = true;
    call = target.call(order, this::answered);
  }

  private void answered(Message reply) {
    waiting = false;
    call = null;
    if (!(reply instanceof Session answer)) {
      // The target has been removed. The map that says so also ends any seal, once it is logged.
      end();
    } else if (answer.map().version() > move.base()) {
      log(new Learn(answer.map()), this::moved);
    } else if (state == State.OPENING) {
      opened(answer);
    } else if (state == State.DECIDING && answer.open() != session) {
      log(new Unseal(session), this::end);
    } else if (state == State.DECIDING) {
      send(new Abandon(session));
    } else if (answer.open() != session) {
      end();
    }
  }

  private void moved() {
    if (scan != null) {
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
    if (answer.open() == 0 || answer.nonce() != nonce) {
      resumeNanos = env.clock().nanos() + RETRY_NANOS;
      return;
    }
    session = answer.open();
    state = State.COPYING;
    // This try ends with any change of the map.
    RangeMap map = holdings.map();
    Predicate<Key> moving = key -> map.groupOf(key) == move.from() && move.takes(key);
    cargo.watch(
        item -> {
          if (moving.test(cargo.keyOf(item.key()))) {
            changes.add(item);
          }
        });
    scan = cargo.scan(moving);
  }

  private void log(Step step, Runnable then) {
    waiting = true;
    leader.propose(
        step,
        () -> {
          waiting = false;
          if (state != State.ENDED) {
            then.run();
          }
        });
  }

  void end() {
    if (state != State.ENDED) {
      state = State.ENDED;
      cargo.watch(null);
      if (scan != null) {
        scan.close();
      }
      if (call != null) {
        call.cancel();
      }
    }
  }
}
