package dev.leasehold.internal.codec.json;

import dev.leasehold.internal.codec.Contents;
import dev.leasehold.internal.codec.Digest;
import dev.leasehold.internal.codec.Structure;
import java.lang.reflect.Field;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.Spliterator;

/**
 * A digest of the objects that one payload decodes to. Two builds that get the same have read it
 * alike, however their code differs. Another digest, or none, proves nothing.
 */
public final class DecodedState {
  /** By how much a payload may be larger than twice its JSON, as through an item of a catalogue. */
  private static final int FURTHER_SIZE = 1000;

  private final JsonCodec<?> codec;

  /** A field that need not read back may be stored all the same, or may hold half the program. */
  private boolean hasExcused;

  private DecodedState(JsonCodec<?> codec) {
    this.codec = codec;
  }

  /**
   * Returns the digest that a writer stores, once its forms have been found. Only a serializer has
   * settings that may differ between processes. Behind a cipher, a digest would confirm a guess of
   * the secret.
   */
  public static OptionalLong toStore(JsonCodec<?> codec, byte[] json) {
    return codec.binding.hasOwnHandlers && !codec.binding.encrypts && codec.writesAgain(json)
        ? of(codec, json)
        : OptionalLong.empty();
  }

  public static OptionalLong of(JsonCodec<?> codec, byte[] json) {
    DecodedState state = new DecodedState(codec);
    try {
      Object value = codec.read(json, false).value();
      if (!Contents.fitsIn(value, state::fieldsOf, 2L * json.length + FURTHER_SIZE)) {
        return OptionalLong.empty();
      }
      OptionalLong digest = state.digestOf(value);
      return digest.isEmpty() || state.hasExcused
          ? OptionalLong.empty()
          : OptionalLong.of(digest.getAsLong() + state.ordersIn(value));
    } catch (RuntimeException unreadableOrNoBean) {
      return OptionalLong.empty();
    }
  }

  private OptionalLong digestOf(Object value) {
    return Digest.ofFieldsInUse(value, this::fieldsOf, true);
  }

  /** That digest is the same in any order of a set or a map, even of one that keeps its order. */
  private long ordersIn(Object value) {
    long[] sum = {0};
    var unused =
        Contents.find(
            value,
            this::fieldsOf,
            part -> {
              Object keys = part instanceof Map<?, ?> map ? map.keySet() : part;
              if (keys instanceof Set<?> set
                  && set.spliterator().hasCharacteristics(Spliterator.ORDERED)) {
                sum[0] += digestOf(new ArrayList<>(set)).orElse(0);
              }
              return false;
            });
    return sum[0];
  }

  private Field[] fieldsOf(Class<?> type) {
    Field[] kept = codec.keptFields.apply(type);
    hasExcused |= !List.of(kept).containsAll(Structure.of(type).readable());
    return kept;
  }
}
