package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.schema.OpenSchemas;
import dev.leasehold.internal.value.KeptResults;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decodes a procedure's result, which a newer build may have made. */
final class Results {
  private Results() {}

  /**
   * Throws {@link CodecException} if the result may be the only copy of a field that this build
   * does not know, or if this build would misread it.
   */
  static <R> @Nullable R decode(
      Gate gate, OpenSchemas schemas, List<Key> keys, Value result, Codec<R> codec) {
    if (!(codec instanceof JsonCodec) || result.isShared()) {
      return result.decodeWhole(codec);
    }
    int keeper = KeptResults.keeperOf(result);
    Source source =
        keeper >= 0 && keeper < keys.size()
            ? new PastSource(gate, schemas, keys.get(keeper).table(), keys.get(keeper)::toString)
            : new PastSource(gate, schemas, Source.NO_TABLE, () -> "a result").asOnlyCopy();
    return schemas.readForProcedure(codec, result, source);
  }
}
