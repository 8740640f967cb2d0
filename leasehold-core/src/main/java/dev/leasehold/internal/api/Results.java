package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.UnknownFields;
import dev.leasehold.internal.codec.json.Guest;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.codec.json.Outline;
import dev.leasehold.internal.value.KeptResults;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Decodes a procedure's result, which a newer build may have made. */
final class Results {
  private Results() {}

  /**
   * Throws {@link CodecException} if the result may be the only copy of a field that this build
   * does not know. One that is unset in any of this member's tables is unset in a result too.
   */
  static <R> @Nullable R decode(Gate gate, List<Key> keys, Value result, Codec<R> codec) {
    try {
      return result.decodeWhole(codec);
    } catch (CodecException e) {
      if (!(codec instanceof JsonCodec<R> json)) {
        throw e;
      }
      JsonCodec<R> lenient = json.withGuests(outline -> guests(gate, outline));
      int keeper = KeptResults.keeperOf(result);
      return keeper >= 0 && keeper < keys.size()
          ? inPart(gate, keys.get(keeper), result, lenient)
          : result.decodeWhole(lenient);
    }
  }

  private static <R> @Nullable R inPart(Gate gate, Key keeper, Value result, JsonCodec<R> codec) {
    R shown = gate.calls.decode(keeper, result, codec);
    UnknownFields missed =
        codec.read(Objects.requireNonNull(result.bare().bytes()), false).unknown();
    for (EntryWatch entry : gate.watches.entries) {
      if (missed != null && entry.key().name().equals(keeper.table())) {
        entry.excuseIfRetired(missed.unseen());
      }
    }
    return shown;
  }

  private static Map<String, Guest> guests(Gate gate, Outline outline) {
    Map<String, Guest> guests = new HashMap<>();
    gate.watches.entries.forEach(entry -> guests.putAll(entry.schema.guestsOf(outline.type())));
    return guests;
  }
}
