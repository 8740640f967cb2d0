package dev.leasehold.server.reshape;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.reshape.MoveMessages.Abandon;
import dev.leasehold.server.reshape.MoveMessages.Adopt;
import dev.leasehold.server.reshape.MoveMessages.Begin;
import dev.leasehold.server.reshape.MoveMessages.Define;
import dev.leasehold.server.reshape.MoveMessages.Drop;
import dev.leasehold.server.reshape.MoveMessages.FloorsPage;
import dev.leasehold.server.reshape.MoveMessages.Learn;
import dev.leasehold.server.reshape.MoveMessages.Page;
import dev.leasehold.server.reshape.MoveMessages.Reopen;
import dev.leasehold.server.reshape.MoveMessages.Round;
import dev.leasehold.server.reshape.MoveMessages.Seal;
import dev.leasehold.server.reshape.MoveMessages.Session;
import dev.leasehold.server.reshape.MoveMessages.Shipment;
import dev.leasehold.server.reshape.MoveMessages.Step;
import dev.leasehold.server.reshape.MoveMessages.Swept;
import dev.leasehold.server.reshape.MoveMessages.Unseal;
import dev.leasehold.store.Key;
import org.jspecify.annotations.Nullable;

/** The replicated state that says which keys a group serves, and how far a move has come. */
public final class Holdings {
  private static final int VERSION = 1;
  private static final long NO_SESSION = Long.MAX_VALUE;

  private final int group;
  private final RangeMap founding;
  private RangeMap map;
  private @Nullable Seal seal;

  /** The number of sessions so far. The last may be open. */
  private long sessions;

  private boolean open;
  private long nonce;
  private long pages;

  /** The number of times that records were left here of keys which the group does not have. */
  private long sweeps;

  /** Whether some may still be here. An old row among them would pass for a key's present one. */
  private boolean littered;

  /** It is not replicated, and no step's outcome depends on it. */
  private @Nullable Trail trail;

  /** Starts with the map of the cluster file. */
  public Holdings(int group, RangeMap founding) {
    this.group = group;
    this.founding = founding;
    this.map = founding;
  }

  public int group() {
    return group;
  }

  public RangeMap map() {
    return map;
  }

  /** Returns the map that the cluster file describes. */
  public RangeMap founding() {
    return founding;
  }

  /** Whether the key is this group's, though it may be sealed. */
  public boolean has(Key key) {
    return map.groupOf(key) == group;
  }

  public boolean serves(Key key) {
    return has(key) && (seal == null || !seal.move().takes(key));
  }

  /** Whether records may be here of keys that are not the group's: early, or left behind. */
  public boolean holdsOthers() {
    return open || littered;
  }

  public boolean isSealed() {
    return seal != null;
  }

  /** Returns the move whose keys are served here no more, though the map does not show it yet. */
  public @Nullable Move sealedMove() {
    return seal == null ? null : seal.move();
  }

  @Nullable Seal seal() {
    return seal;
  }

  Session session() {
    return new Session(open ? sessions : 0, nonce, map);
  }

  /** Returns the number of the sweep that is due, or zero. */
  long sweepDue() {
    return littered ? sweeps : 0;
  }

  public void apply(Step step, Cargo cargo) {
    long session = sessions;
    if (step instanceof Learn learn) {
      learn(learn.map(), cargo);
    } else if (step instanceof Begin begin) {
      begin(begin, cargo);
    } else if (step instanceof Reopen reopen && open && reopen.nonce() == nonce) {
      reopen(reopen);
    } else if (step instanceof Round round && round.move().base() == map.version()) {
      beginRound(round, cargo);
    } else if (step instanceof Define define && open && define.session() == sessions) {
      cargo.define(define.definitions());
    } else if (step instanceof Shipment page && take(page.session(), page.number())) {
      page.parcels().forEach(parcel -> parcel.forEach(cargo::put));
    } else if (step instanceof FloorsPage page && take(page.session(), page.number())) {
      cargo.keepPage(page.floors());
    } else if (step instanceof Page page && take(page.session(), page.number())) {
      page.items().forEach(cargo::put);
    } else if (step instanceof Adopt adopt) {
      if (take(adopt.session(), adopt.number())) {
        adopt.items().forEach(cargo::put);
        open = false;
        RangeMap before = map;
        map = adopt.next();
        cargo.adopt(adopt.floors(), before);
      }
    } else if (step instanceof Abandon abandon && abandon.session() == sessions) {
      close();
    } else if (step instanceof Seal next && seal == null && next.move().base() == map.version()) {
      seal = next;
    } else if (step instanceof Unseal unseal
        && seal != null
        && seal.session() == unseal.session()) {
      seal = null;
    } else if (step instanceof Drop drop && drop.sweep() == sweepDue()) {
      drop.items().stream().filter(item -> !has(cargo.keyOf(item.key()))).forEach(cargo::put);
    } else if (step instanceof Swept swept && swept.sweep() == sweeps) {
      littered = false;
    }
    if (!open || sessions != session) {
      cargo.forgetPages();
    }
    if (trail != null && trail.move.base() != map.version()) {
      forgetCopy(cargo);
    }
  }

  private void beginRound(Round round, Cargo cargo) {
    if (trail != null && trail.isFollowedBy(round)) {
      trail.begin(round);
      return;
    }
    RangeMap base = map;
    Trail fresh = new Trail(round, key -> base.groupOf(key) == group && round.move().takes(key));
    trail = fresh;
    cargo.watch(
        item -> {
          if (!fresh.add(cargo.keyOf(item.key()), item)) {
            forgetCopy(cargo);
          }
        });
  }

  @Nullable Trail trail() {
    return trail;
  }

  /** Makes any copy from this replica start again. */
  public void forgetCopy(Cargo cargo) {
    trail = null;
    cargo.watch(null);
  }

  private void reopen(Reopen wanted) {
    if (sessions > wanted.session() || (sessions == wanted.session() && pages >= wanted.pages())) {
      sessions++;
      // Not zero, since there are records to sweep if it is closed.
      pages = 1;
    } else {
      close();
    }
  }

  /**
   * Whether a map shows that the group has missed a move of its own keys. Its own log records every
   * such move, so it has lost some of that log.
   */
  boolean isOutdatedBy(RangeMap other) {
    return other.version() > map.version() && !map.agrees(other, group) && !isSealedFor(other);
  }

  private boolean isSealedFor(RangeMap other) {
    return seal != null && seal.move().next().agrees(other, group);
  }

  /**
   * Returns the next step by which an outdated group comes to a newer map, or null if it must wait.
   * The steps are those of a move whose target has the keys already, so any replica can apply them.
   */
  @Nullable Step stepTowards(RangeMap newer, Cargo cargo) {
    if (open) {
      return new Abandon(sessions);
    } else if (seal != null) {
      return new Unseal(seal.session());
    } else if (littered || cargo.isUnsettled(key -> true)) {
      // Half-deleted records must not become the group's own, nor a locked row be deleted.
      return null;
    }
    RangeMap next = newer.with(map.version() + 1, newer.groups());
    return new Seal(NO_SESSION, new Move(group, group, next));
  }

  /** An outdated group takes a map at once only if it is blank. See {@link #stepTowards}. */
  private void learn(RangeMap newer, Cargo cargo) {
    if (newer.version() <= map.version()
        || (isOutdatedBy(newer) && !(map.version() == 0 && cargo.isBlank()))) {
      return;
    }
    if (isSealedFor(newer)) {
      litter();
    }
    seal = null;
    close();
    map = newer;
  }

  private void begin(Begin begin, Cargo cargo) {
    learn(begin.base(), cargo);
    if (begin.target() != group
        || begin.base().version() != map.version()
        || (open && nonce == begin.nonce())) {
      return;
    }
    close();
    if (!littered) {
      sessions++;
      open = true;
      nonce = begin.nonce();
      pages = 0;
    }
  }

  /** Returns whether this was the open session's next page. */
  private boolean take(long session, long number) {
    if (!open || session != sessions || number < pages) {
      return false;
    }
    if (number > pages) {
      close();
      return false;
    }
    pages++;
    return true;
  }

  private void close() {
    if (open && pages > 0) {
      litter();
    }
    open = false;
  }

  private void litter() {
    sweeps++;
    littered = true;
  }

  /** Returns the state for a snapshot. It is empty until the cluster's shape first changes. */
  public byte[] toBytes() {
    if (map.version() == 0 && sessions == 0 && seal == null) {
      return new byte[0];
    }
    return Wire.toBytes(
        out -> {
          RangeMap.put(out.writeByte(VERSION), map);
          Move.putOptional(out, seal == null ? null : seal.move());
          out.writeLong(seal == null ? 0 : seal.session());
          out.writeLong(sessions).writeBoolean(open).writeLong(nonce).writeLong(pages);
          out.writeLong(sweeps).writeBoolean(littered);
        });
  }

  /** Returns this group's holdings as {@link #toBytes} wrote them. */
  public Holdings restored(byte[] bytes) {
    Holdings read = new Holdings(group, founding);
    if (bytes.length > 0) {
      Buffer in = new Buffer(bytes);
      int version = in.readUnsignedByte();
      if (version != VERSION) {
        throw new MalformedException(
            "a group's ranges of version " + version + "; this build reads " + VERSION);
      }
      read.map = RangeMap.get(in);
      Move move = Move.getOptional(in);
      long sealedSession = in.readLong();
      read.seal = move == null ? null : new Seal(sealedSession, move);
      read.sessions = in.readLong();
      read.open = in.readBoolean();
      read.nonce = in.readLong();
      read.pages = in.readLong();
      read.sweeps = in.readLong();
      read.littered = in.readBoolean();
    }
    return read;
  }
}
