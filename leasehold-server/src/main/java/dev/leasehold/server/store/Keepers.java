package dev.leasehold.server.store;

import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One replica's {@link Keeper}s, as one. */
final class Keepers {
  private final Storage storage;
  private final Map<Kind, Keeper> byKind = new LinkedHashMap<>();
  private final Keeper[] all;

  Keepers(ShardState state) {
    this.storage = state.storage;
    Kinds.ALL.forEach(kind -> byKind.put(kind, kind.keeperFor(state)));
    this.all = byKind.values().toArray(new Keeper[0]);
  }

  <K extends Keeper> K get(Class<K> type) {
    return stream().filter(type::isInstance).map(type::cast).findAny().orElseThrow();
  }

  Stream<Keeper> stream() {
    return Arrays.stream(all);
  }

  void forEach(Consumer<Keeper> action) {
    byKind.values().forEach(action);
  }

  boolean refuse(Commit.Write write) {
    for (Keeper keeper : all) {
      if (keeper.refuses(write)) {
        return true;
      }
    }
    return false;
  }

  @Nullable Key lacking(Commit commit) {
    Key key = null;
    for (int i = 0; key == null && i < all.length; i++) {
      key = all[i].lacking(commit);
    }
    return key;
  }

  void write(Commit commit) {
    for (Keeper keeper : all) {
      keeper.write(commit);
    }
  }

  Outcome apply(Message step) {
    for (Keeper keeper : all) {
      Outcome outcome = keeper.apply(step);
      if (outcome != null) {
        return outcome;
      }
    }
    throw new MalformedException("a log entry holds a step with tag " + step.tag());
  }

  /** Writes any record that a move or a restore brings. */
  void take(Entry record) {
    Keeper keeper = byKind.get(Kinds.of(record.key()));
    if (keeper == null) {
      storage.put(record.key(), record.value());
    } else {
      keeper.take(record, storage);
    }
  }

  void erase(byte[] recordKey) {
    Objects.requireNonNull(byKind.get(Kinds.of(recordKey))).erase(recordKey, storage);
  }

  long endTurn() {
    long nextNanos = Long.MAX_VALUE;
    for (Keeper keeper : all) {
      nextNanos = Math.min(nextNanos, keeper.endTurn());
    }
    return nextNanos;
  }

  /** Returns what keeps erased data out of a backup of the records as they are now. */
  Screens screens() {
    Map<Kind, Keeper.Screen> screens = new HashMap<>();
    byKind.forEach((kind, keeper) -> screens.compute(kind, (same, none) -> keeper.screen()));
    return new Screens(screens);
  }
}
