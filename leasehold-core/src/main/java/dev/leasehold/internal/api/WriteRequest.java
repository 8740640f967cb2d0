package dev.leasehold.internal.api;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.codec.OutdatedTypes;
import dev.leasehold.internal.codec.OutdatedTypes.Excuse;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.schema.TableSchema;
import dev.leasehold.internal.value.Logic;
import dev.leasehold.internal.value.Value;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A write, and what tells it from another under its id. */
record WriteRequest(Change change, Arguments arguments) {
  /**
   * Makes a request from what a caller has given. It may have run before this process outdated its
   * type, so under an id that refusal waits until the owner has found no receipt.
   */
  static WriteRequest make(
      OwnedTable table, Codec<?> codec, @Nullable RequestId id, Supplier<WriteRequest> making) {
    try {
      return making.get();
    } catch (CodecException refusal) {
      TableSchema schema = table.schema;
      if (schema != null && OutdatedTypes.mayBeAny() && schema.mayBeBehind()) {
        return OutdatedTypes.excusing(Excuse.ALL, making).ifCurrent(codec);
      } else if (id == null || !OutdatedTypes.mayBeAny()) {
        throw refusal;
      }
      WriteRequest request = OutdatedTypes.excusing(Excuse.ALL, making);
      Change meant = request.change;
      Logic refusing =
          cells -> {
            throw refusal;
          };
      return new WriteRequest(
          Change.running(meant.keys(), codec, meant.stamp(), null, Value.ABSENT, refusing)
              .resulting(meant.ifApplied(), meant.ifRefused()),
          request.arguments);
    }
  }

  /** Leaves a refusal to the engine, which first reads the table's entry. */
  private WriteRequest ifCurrent(Codec<?> codec) {
    Logic code = change.logic();
    Logic checking =
        cells -> {
          cells.requireCurrent(0);
          arguments.values().forEach(value -> encodeAgain(arguments.codec(), value));
          if (code != null) {
            return code.run(cells);
          }
          cells.put(0, change.argument());
          return Value.ABSENT;
        };
    return new WriteRequest(
        new Change(
            change.keys(),
            codec,
            change.stamp(),
            null,
            null,
            change.argument(),
            checking,
            change.ifApplied(),
            change.ifRefused(),
            change.livesMillis(),
            change.cause()),
        arguments);
  }

  private static <T> void encodeAgain(Codec<T> codec, Value value) {
    var unused = Value.encode(codec, value.decode(codec));
  }
}
