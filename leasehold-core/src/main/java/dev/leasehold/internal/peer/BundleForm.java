package dev.leasehold.internal.peer;

import dev.leasehold.RequestId;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.PeerMessage.Settled;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.protocol.QueueTime;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Writes or reads the messages of one {@link Bundle}, each by how it differs from those before it.
 * Messages that are read share the objects that they have in common.
 *
 * <p>Each starts with a byte that has its kind and its flags.
 */
final class BundleForm {
  private static final int OTHER = 0;
  private static final int FORWARD = 1;
  private static final int RESPONSE = 2;
  private static final int SETTLED = 3;
  private static final int KINDS = 3;

  /** The fields that seldom change within a turn follow. Otherwise they are the last ones. */
  private static final int NEW_SETTING = 1 << 2;

  private static final int CONFIRMED = 1 << 3;
  private static final int WANTS_KEY = 1 << 4;
  private static final int RETRY = 1 << 5;
  private static final int RUN = 1 << 6;

  // The flags of a run, in a byte of their own.
  private static final int NEW_PROCEDURE = 1;
  private static final int WHOLE_STAMP = 1 << 1;
  private static final int LOANS_OR_LIVES = 1 << 2;

  // A key is one of these and its text, or else the place of an earlier key above them.
  private static final int NEW_NAME = 0;
  private static final int NEW_TABLE = 1;
  private static final int EARLIER_KEYS = 2;

  private static final Forward NO_FORWARD =
      new Forward(0, 0, 0, 0, new Key("", ""), false, false, 0, 0, Ask.Plain.READ, 0, 0, false);
  private static final Response NO_RESPONSE = new Response(0, Result.Plain.OK, 0);
  private static final RequestId NO_ID = new RequestId("", -1, 0, 0);

  private final Map<Key, Integer> writtenKeys = new HashMap<>();
  private final List<Key> readKeys = new ArrayList<>();
  private String table = "";
  private Signature procedure = Signature.NONE;
  private RequestId id = NO_ID;
  private Forward forward = NO_FORWARD;
  private Response response = NO_RESPONSE;

  void put(Buffer out, PeerMessage message) {
    if (message instanceof Forward next) {
      putForward(out, next);
    } else if (message instanceof Response next) {
      putResponse(out, next);
    } else if (message instanceof Settled settled && settled.id().generated()) {
      putKey(out.writeByte(SETTLED), settled.key());
      putId(out, settled.id());
    } else {
      Messages.put(out.writeByte(OTHER), message);
    }
  }

  PeerMessage get(Buffer in) {
    int flags = in.readUnsignedByte();
    return switch (flags & KINDS) {
      case FORWARD -> getForward(in, flags);
      case RESPONSE -> getResponse(in, flags);
      case SETTLED -> new Settled(getKey(in), getId(in));
      default -> (PeerMessage) Messages.get(in, PeerMessage.READER);
    };
  }

  private void putForward(Buffer out, Forward next) {
    boolean isNew =
        next.fromMember() != forward.fromMember()
            || next.toMember() != forward.toMember()
            || next.load() != forward.load();
    out.writeByte(
        FORWARD
            | flag(isNew, NEW_SETTING)
            | flag(next.confirmed(), CONFIRMED)
            | flag(next.wantsKey(), WANTS_KEY)
            | flag(next.retry(), RETRY)
            | flag(next.ask() instanceof Ask.Run, RUN));
    putStep(out, forward.call(), next.call());
    putStep(out, forward.sequence(), next.sequence());
    if (isNew) {
      Wire.putNumber(out, next.fromMember());
      Wire.putNumber(out, next.toMember());
      Wire.putNumber(out, next.load());
    }
    putKey(out, next.key());
    putStep(out, forward.budgetMillis(), next.budgetMillis());
    if (next.ask() instanceof Ask.Run run) {
      putRun(out, run);
    } else {
      next.ask().put(out);
    }
    // No call follows itself, so that stands for none.
    putStep(out, next.call(), next.after() == 0 ? next.call() : next.after());
    putStep(out, forward.startByMillis(), next.startByMillis());
    Wire.putNumber(out, next.alsoAfter().size());
    for (int i = 0; i < next.alsoAfter().size(); i++) {
      putStep(out, next.call(), next.alsoAfter().get(i));
    }
    forward = next;
  }

  private Forward getForward(Buffer in, int flags) {
    boolean isNew = (flags & NEW_SETTING) != 0;
    long call = getStep(in, forward.call());
    long sequence = getStep(in, forward.sequence());
    long fromMember = isNew ? Wire.getNumber(in) : forward.fromMember();
    long toMember = isNew ? Wire.getNumber(in) : forward.toMember();
    int load = isNew ? (int) Wire.getNumber(in) : forward.load();
    forward =
        new Forward(
            call,
            sequence,
            fromMember,
            toMember,
            getKey(in),
            (flags & CONFIRMED) != 0,
            (flags & WANTS_KEY) != 0,
            load,
            (int) getStep(in, forward.budgetMillis()),
            (flags & RUN) != 0 ? getRun(in) : Ask.get(in),
            getEarlier(in, call),
            getStep(in, forward.startByMillis()),
            (flags & RETRY) != 0,
            getAllEarlier(in, call));
    return forward;
  }

  private static long getEarlier(Buffer in, long call) {
    long earlier = getStep(in, call);
    return earlier == call ? 0 : earlier;
  }

  private static List<Long> getAllEarlier(Buffer in, long call) {
    int count = Wire.getCount(in);
    List<Long> earlier = count == 0 ? List.of() : new ArrayList<>(1);
    for (int i = 0; i < count; i++) {
      earlier.add(getStep(in, call));
    }
    return earlier;
  }

  private void putRun(Buffer out, Ask.Run run) {
    Stamp stamp = run.stamp();
    boolean isNew = !run.procedure().equals(procedure);
    boolean hasMore = !run.loans().isEmpty() || !run.livesMillis().isEmpty();
    out.writeByte(
        flag(isNew, NEW_PROCEDURE)
            | flag(!isOnlyItsId(stamp), WHOLE_STAMP)
            | flag(hasMore, LOANS_OR_LIVES));
    if (isNew) {
      procedure = run.procedure();
      Signature.put(out, procedure);
    }
    if (isOnlyItsId(stamp)) {
      putId(out, stamp.id());
    } else {
      Stamp.put(out, stamp);
    }
    Value.put(out, run.argument());
    Wire.putNumber(out, run.keys().size());
    for (int i = 0; i < run.keys().size(); i++) {
      putKey(out, run.keys().get(i));
    }
    if (hasMore) {
      Wire.putList(out, run.loans(), Loan::put);
      Wire.putList(out, run.livesMillis(), Wire::putNumber);
    }
  }

  private static boolean isOnlyItsId(Stamp stamp) {
    return !stamp.supplied() && stamp.timer() == null && stamp.id().generated();
  }

  private Ask.Run getRun(Buffer in) {
    int flags = in.readUnsignedByte();
    boolean hasMore = (flags & LOANS_OR_LIVES) != 0;
    if ((flags & NEW_PROCEDURE) != 0) {
      procedure = Signature.get(in);
    }
    return new Ask.Run(
        (flags & WHOLE_STAMP) != 0 ? Stamp.get(in) : new Stamp(getId(in), false, 0),
        procedure,
        Value.get(in),
        getKeys(in),
        hasMore ? Wire.getList(in, Loan::get) : List.of(),
        hasMore ? Wire.getList(in, Wire::getNumber) : List.of(),
        null);
  }

  private void putResponse(Buffer out, Response next) {
    boolean isNew =
        next.clockMillis() != response.clockMillis()
            || next.queuedMillis() != response.queuedMillis()
            || next.waitedMillis() != response.waitedMillis()
            || !next.spent().equals(response.spent());
    putStep(out.writeByte(RESPONSE | flag(isNew, NEW_SETTING)), response.call(), next.call());
    next.result().put(out);
    if (isNew) {
      putStep(out, response.clockMillis(), next.clockMillis());
      Wire.putNumber(out, next.queuedMillis());
      Wire.putNumber(out, next.waitedMillis());
      Spent.put(out, next.spent());
    }
    response = next;
  }

  private Response getResponse(Buffer in, int flags) {
    boolean isNew = (flags & NEW_SETTING) != 0;
    response =
        new Response(
            getStep(in, response.call()),
            Result.get(in),
            isNew ? getStep(in, response.clockMillis()) : response.clockMillis(),
            isNew ? QueueTime.received(Wire.getNumber(in)) : response.queuedMillis(),
            isNew ? QueueTime.received(Wire.getNumber(in)) : response.waitedMillis(),
            isNew ? Spent.get(in) : response.spent());
    return response;
  }

  private void putKey(Buffer out, Key key) {
    Integer place = writtenKeys.putIfAbsent(key, writtenKeys.size());
    if (place != null) {
      Wire.putNumber(out, (long) EARLIER_KEYS + place);
    } else if (key.table().equals(table)) {
      Wire.putString(out.writeByte(NEW_NAME), key.name());
    } else {
      table = key.table();
      Encodings.putKey(out.writeByte(NEW_TABLE), key);
    }
  }

  private Key getKey(Buffer in) {
    long code = Wire.getNumber(in);
    if (code != NEW_NAME && code != NEW_TABLE) {
      if (code < 0 || code - EARLIER_KEYS >= readKeys.size()) {
        throw new MalformedException("key " + code + " of a bundle with " + readKeys.size());
      }
      return readKeys.get((int) code - EARLIER_KEYS);
    }
    table = code == NEW_TABLE ? Wire.getString(in) : table;
    Key key = new Key(table, Wire.getString(in));
    readKeys.add(key);
    return key;
  }

  private List<Key> getKeys(Buffer in) {
    int count = Wire.getCount(in);
    if (count == 1 || count == 2) {
      return count == 1 ? List.of(getKey(in)) : List.of(getKey(in), getKey(in));
    }
    List<Key> keys = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      keys.add(getKey(in));
    }
    return keys;
  }

  /** Writes one of the library's own ids. */
  private void putId(Buffer out, RequestId next) {
    putStep(out, id.member(), next.member());
    putStep(out, id.sequence(), next.sequence());
    putStep(out, id.issuedAtMillis(), next.issuedAtMillis());
    id = next;
  }

  private RequestId getId(Buffer in) {
    id =
        new RequestId(
            "",
            getStep(in, id.member()),
            getStep(in, id.sequence()),
            getStep(in, id.issuedAtMillis()));
    return id;
  }

  /** Writes a difference, so that a small one takes a byte whatever its sign. */
  private static void putStep(Buffer out, long from, long to) {
    long step = to - from;
    Wire.putNumber(out, (step << 1) ^ (step >> 63));
  }

  private static long getStep(Buffer in, long from) {
    long coded = Wire.getNumber(in);
    return from + ((coded >>> 1) ^ -(coded & 1));
  }

  private static int flag(boolean isSet, int bit) {
    return isSet ? bit : 0;
  }
}
