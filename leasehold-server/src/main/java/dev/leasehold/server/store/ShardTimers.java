package dev.leasehold.server.store;

import dev.leasehold.internal.shard.TimerMessages.ReadDueTimers;
import dev.leasehold.internal.shard.TimerMessages.ReadKeyTimers;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.store.Storage.Entry;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Timer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Keeps a shard's timers. */
final class ShardTimers implements Keeper {
  /** An erasure's own step deletes no more timers than this. */
  private static final int FEW_TIMERS = 64;

  final TimerGaps gaps = new TimerGaps();
  private final TimerSweep sweep;
  private final TimerScout scout;
  private final ShardState state;

  private final Storage storage;
  private final Summary summary;

  /** What the last commit's check has read, so that removing those timers reads nothing again. */
  private final Map<Name, TimerLayout.Named> checked = new HashMap<>();

  private long puts;
  private long removals;

  private record Name(Key key, String name) {}

  ShardTimers(ShardState state) {
    this.state = state;
    this.storage = state.storage;
    this.summary = state.summary;
    this.sweep = new TimerSweep(storage, summary.erasedTimers, this::remove);
    this.scout = new TimerScout(state, gaps);
  }

  @Override
  public List<Figure> figures() {
    return List.of(
        new Figure("store_timers_put_total", "Timers set, sent or put off", puts),
        new Figure(
            "store_timers_removed_total", "Timers run, cancelled, replaced or erased", removals),
        new Figure(
            "store_timers_disk_bytes",
            "About how much of the database's files is timers",
            storage.bytesIn(TimerLayout.NAMES, TimerLayout.END)));
  }

  @Override
  public @Nullable Key lacking(Commit commit) {
    if (!checked.isEmpty()) {
      checked.clear();
    }
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      Attachment.Timers changes = write.timers();
      if (changes != null && !changes.required().stream().allMatch(ref -> has(write.key(), ref))) {
        return write.key();
      }
    }
    return null;
  }

  private boolean has(Key key, Timer.Ref ref) {
    TimerLayout.Named stored = stored(TimerLayout.nameKey(key, ref.name()));
    if (stored == null || stored.erasure() < summary.erasedTimers.versionOf(key)) {
      return false;
    }
    checked.put(new Name(key, ref.name()), stored);
    return stored.token() == ref.token();
  }

  private TimerLayout.@Nullable Named stored(byte[] nameKey) {
    byte[] bytes = storage.get(nameKey);
    return bytes == null ? null : TimerLayout.Named.of(bytes);
  }

  @Override
  public void write(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      Attachment.Timers changes = write.timers();
      if (changes != null) {
        changes.removed().forEach(name -> remove(write.key(), name));
        changes.put().forEach(this::put);
      }
    }
    for (int i = 0; summary.hasTimers && i < commit.writes().size(); i++) {
      if (commit.writes().get(i).erases()) {
        erase(commit.writes().get(i).key(), commit.writes().get(i).row().version());
      }
    }
  }

  private void erase(Key key, long version) {
    byte[] names = TimerLayout.namesOf(key);
    List<byte[]> few = storage.fewKeys(names, FEW_TIMERS);
    if (few != null) {
      few.forEach(nameKey -> remove(key, TimerLayout.nameIn(nameKey, names)));
      return;
    }
    summary.erasedTimers.add(key, version);
  }

  private void remove(Key key, String name) {
    byte[] nameKey = TimerLayout.nameKey(key, name);
    if (unqueue(key, name, nameKey)) {
      storage.delete(nameKey);
    }
  }

  private void put(Timer timer) {
    byte[] nameKey = TimerLayout.nameKey(timer.key(), timer.name());
    unqueue(timer.key(), timer.name(), nameKey);
    TimerLayout.Named named =
        TimerLayout.Named.of(timer).after(summary.erasedTimers.versionOf(timer.key()));
    byte[] queueKey = named.queueKey(timer.key(), timer.name());
    storage.put(nameKey, named.toBytes());
    storage.put(queueKey, TimerLayout.contentOf(timer));
    gaps.put(queueKey);
    summary.hasTimers = true;
    puts++;
  }

  /** Takes the timer of a name out of its queue, and returns whether there was one. */
  private boolean unqueue(Key key, String name, byte[] nameKey) {
    TimerLayout.Named old = checked.remove(new Name(key, name));
    old = old == null ? stored(nameKey) : old;
    if (old != null) {
      storage.delete(old.queueKey(key, name));
      removals++;
      scout.removed();
    }
    return old != null;
  }

  @Override
  public void take(Entry record, Storage into) {
    // Its key may have left and come back while this replica's sweep lagged behind its leader's.
    sweep.finish(TimerLayout.keyIn(record.key()));
    into.put(record.key(), record.value());
    summary.hasTimers = true;
    if (TimerLayout.isQueued(record.key())) {
      gaps.put(record.key());
    }
  }

  @Override
  public boolean isTidying(Predicate<Key> keys) {
    return summary.erasedTimers.keys().stream().anyMatch(keys);
  }

  @Override
  public Screen screen() {
    return summary.erasedTimers.copy();
  }

  @Override
  public void lead(Leading leading) {
    TimerRequests requests =
        new TimerRequests(state, gaps, leading.sortedReads(Storage.Index.TIMERS));
    leading.onQuery(ReadDueTimers.class, requests::readDue);
    leading.onQuery(
        ReadKeyTimers.class, (caller, read) -> requests.readOfKey(caller, read.query()));
  }

  @Override
  public void restored() {
    scout.restored();
  }

  @Override
  public long endTurn() {
    scout.endTurn();
    return sweep.endTurn(state.env);
  }

  @Override
  public void stop() {
    sweep.stop();
  }
}
