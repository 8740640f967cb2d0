package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.ArgumentForm;
import dev.leasehold.internal.codec.DeclaredTypes;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.NumberedFields;
import dev.leasehold.internal.codec.PlainCodecs;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.codec.Structure;
import dev.leasehold.internal.codec.WeakIdentityMap;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.schema.ArgumentFields;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import java.lang.reflect.Field;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a receipt keeps of its request, for {@link RetryCheck}. It is stored.
 *
 * @param target a digest of the call's name and its keys
 * @param bytes a digest of its arguments' bytes, with their sets and maps sorted where possible
 * @param format equal for two codecs only if each can be given the other's bytes
 * @param livesMillis each key's time to live, or empty if none has one
 * @param form equal for two builds only if they make and write the argument alike. For an
 *     application's codec, whose format says that of its code, it is {@link ArgumentState#shape}.
 * @param state see {@link ArgumentState#digest}
 * @param isStateWhole see {@link ArgumentState#isWhole}
 * @param allFields see {@link ArgumentState#digestOfAllFields}, if neither {@code state} nor {@code
 *     values} can show a retry
 * @param isAdjusted see {@link ArgumentState#isAdjusted}
 * @param values the arguments, or empty if they are large or their bytes say all
 * @param fillings see {@link ArgumentFields#fillings}
 * @param result null for a table's own call, and before release 0.13.0
 */
record KeptCall(
    long target,
    long bytes,
    int format,
    List<Long> livesMillis,
    int form,
    long state,
    boolean isStateWhole,
    long allFields,
    boolean isAdjusted,
    List<Value> values,
    List<Integer> fillings,
    @Nullable ResultForm result) {
  /** The most that a receipt takes for arguments, which stay on disk for the whole retention. */
  static final int MOST_KEPT_BYTES = 1024;

  /** Their places are their formats. */
  private static final List<Codec<?>> PLAIN =
      List.of(
          PlainCodecs.NONE,
          PlainCodecs.BYTES,
          PlainCodecs.STRING,
          PlainCodecs.INT64,
          PlainCodecs.BOOL);

  private static final int JSON = 16;
  private static final int MOST_WRAPPERS = 4;

  /** Most calls fit in so many bytes. */
  private static final int LIKELY_BYTES = 96;

  /** Finding the algorithm takes longer than digesting a call. It is only copied. */
  private static final MessageDigest SHA_256 = findSha256();

  /** What all calls with one codec have in common. */
  private record Kind(int format, boolean isOwn, int form) {
    private static final WeakIdentityMap<Kind> BY_CODEC = new WeakIdentityMap<>();

    static Kind of(Codec<?> codec) {
      Kind kind = BY_CODEC.get(codec);
      if (kind == null) {
        kind = new Kind(formatOf(codec), KeptCall.isOwn(codec), formOf(codec));
        BY_CODEC.put(codec, kind);
      }
      return kind;
    }
  }

  static KeptCall of(Arguments arguments, ArgumentForm argumentForm) {
    Codec<?> codec =
        arguments.isOfTable() && !arguments.hasValues() ? PlainCodecs.NONE : arguments.codec();
    Kind kind = Kind.of(codec);
    int format = kind.format;
    ArgumentState state = ArgumentState.of(arguments, argumentForm);
    List<Integer> fillings =
        codec instanceof JsonCodec<?> json ? ArgumentFields.of(json).fillings() : List.of();
    List<Value> values =
        isPlain(format)
            ? List.of()
            : asKept(codec, arguments.values(), MOST_KEPT_BYTES - Integer.BYTES * fillings.size());
    List<Long> lives = arguments.livesMillis();
    boolean isWhole = state.isWhole();
    MessageDigest sha = sha256();
    Buffer out = new Buffer(LIKELY_BYTES);
    putTarget(out, arguments);
    long target = digest(sha, out);
    for (int i = 0; i < arguments.values().size(); i++) {
      Value.put(out, sorted(codec, arguments.values().get(i)));
    }
    return new KeptCall(
        target,
        digest(sha, out),
        format,
        lives.isEmpty() || lives.stream().allMatch(millis -> millis == 0) ? List.of() : lives,
        kind.isOwn ? state.shape() : kind.form,
        state.digest(),
        isWhole,
        kind.isOwn && !isWhole && values.isEmpty()
            ? state.digestOfAllFields()
            : ArgumentState.UNKNOWN,
        state.isAdjusted(),
        values,
        values.isEmpty() ? List.of() : fillings,
        arguments.procedure() == null ? null : ResultForm.of(arguments.procedure()));
  }

  /** Returns what would be kept if the arguments were large. */
  KeptCall withoutValues() {
    return new KeptCall(
        target,
        bytes,
        format,
        livesMillis,
        form,
        state,
        isStateWhole,
        allFields,
        isAdjusted,
        List.of(),
        List.of(),
        result);
  }

  /** Returns a number that two of the library's codecs share only if they write alike. */
  static int formAndFormatOf(Codec<?> codec) {
    Kind kind = Kind.of(codec);
    return kind.form + kind.format;
  }

  /** Whether a codec is an application's. */
  static boolean isOwn(Codec<?> codec) {
    return !(codec instanceof Schema) && !PLAIN.contains(codec);
  }

  private static int formatOf(Codec<?> codec) {
    if (PLAIN.contains(codec)) {
      return PLAIN.indexOf(codec);
    } else if (codec instanceof JsonCodec) {
      return JSON;
    }
    // An application's codec that has changed may take earlier bytes for anything.
    return Integer.MIN_VALUE
        | (codec instanceof NumberedFields
            ? (int) Digest.ofText(codec.toString())
            : formOf(codec) + formsWrappedBy(codec, MOST_WRAPPERS));
  }

  /** An {@link ArgumentForm} has nothing of the messages that an application's codec wraps. */
  private static int formsWrappedBy(Codec<?> codec, int depth) {
    if (!isOwn(codec) || depth == 0) {
      return codec instanceof NumberedFields ? formOf(codec) : 0;
    }
    int forms = 0;
    for (Field field : Structure.of(codec.getClass()).compared()) {
      if (Structure.read(field, codec) instanceof Codec<?> inner) {
        forms += formsWrappedBy(inner, depth - 1);
      }
    }
    return forms;
  }

  private static int formOf(Codec<?> codec) {
    return codec instanceof NumberedFields && codec instanceof Schema<?> messages
        ? (int) DeclaredTypes.of(messages).digest()
        : (int) ArgumentForm.of(codec).digest();
  }

  private static boolean isPlain(int format) {
    return format >= 0 && format < JSON;
  }

  private static void putTarget(Buffer out, Arguments arguments) {
    Wire.putString(out, arguments.call());
    Wire.putList(out, arguments.keys(), Encodings::putKey);
    if (arguments.isOfTable()) {
      // A put and a delete have one name.
      arguments.values().forEach(value -> out.writeBoolean(value.bytes() != null));
    }
  }

  private static Value sorted(Codec<?> codec, Value value) {
    byte[] bytes = value.bytes();
    if (bytes != null && codec instanceof NumberedFields messages) {
      return Value.of(messages.canonical(bytes));
    }
    return codec instanceof JsonCodec ? value.canonical(codec) : value;
  }

  private static <A> List<Value> asKept(Codec<A> codec, List<Value> values, int mostBytes) {
    if (Effect.bytesOf(values) > mostBytes) {
      return List.of();
    }
    try {
      List<Value> payloads = new ArrayList<>(values.size());
      for (Value each : values) {
        payloads.add(
            each.bytes() == null
                ? each
                : Arguments.asPayload(
                    codec, () -> Objects.requireNonNull(each.decode(codec)), each));
      }
      return Effect.bytesOf(payloads) > mostBytes ? List.of() : payloads;
    } catch (CodecException onlyItsTableCanHoldIt) {
      return List.of();
    }
  }

  /** Returns the start of the digest of what a buffer holds, and empties it. */
  private static long digest(MessageDigest sha, Buffer out) {
    sha.update(out.array(), 0, out.readableBytes());
    out.clear();
    return new Buffer(sha.digest()).readLong();
  }

  private static MessageDigest sha256() {
    try {
      return (MessageDigest) SHA_256.clone();
    } catch (CloneNotSupportedException ofAnotherProvider) {
      return findSha256();
    }
  }

  private static MessageDigest findSha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("Every JDK has SHA-256", e);
    }
  }

  byte[] toBytes() {
    Buffer out = new Buffer(LIKELY_BYTES + (int) Effect.bytesOf(values));
    out.writeLong(target).writeLong(bytes);
    Wire.putNumber(out, Integer.toUnsignedLong(format));
    Wire.putList(out, livesMillis, Wire::putNumber);
    if (!isPlain(format)) {
      out.writeInt(form).writeLong(state).writeBoolean(isStateWhole);
      if (!isStateWhole) {
        out.writeLong(allFields);
      }
      out.writeBoolean(isAdjusted);
      Wire.putList(out, values, Value::put);
      Wire.putList(out, fillings, Buffer::writeInt);
    }
    if (result != null) {
      result.put(out);
    }
    return out.toArray();
  }

  static KeptCall from(byte[] stored) {
    Buffer in = new Buffer(stored);
    long target = in.readLong();
    long bytes = in.readLong();
    int format = (int) Wire.getNumber(in);
    List<Long> lives = Wire.getList(in, Wire::getNumber);
    if (isPlain(format)) {
      long none = ArgumentState.UNKNOWN;
      return new KeptCall(
          target,
          bytes,
          format,
          lives,
          0,
          none,
          true,
          none,
          false,
          List.of(),
          List.of(),
          ResultForm.get(in));
    }
    int form = in.readInt();
    long state = in.readLong();
    boolean isWhole = in.readBoolean();
    return new KeptCall(
        target,
        bytes,
        format,
        lives,
        form,
        state,
        isWhole,
        isWhole ? ArgumentState.UNKNOWN : in.readLong(),
        in.readBoolean(),
        Wire.getList(in, Value::get),
        Wire.getList(in, Buffer::readInt),
        ResultForm.get(in));
  }
}
