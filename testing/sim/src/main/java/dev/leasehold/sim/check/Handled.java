package dev.leasehold.sim.check;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.History.Kind;
import dev.leasehold.History.Partner;
import dev.leasehold.internal.history.ChangeBody;
import dev.leasehold.internal.history.ChangeBody.Change;
import dev.leasehold.internal.history.EventBody;
import dev.leasehold.internal.history.KeyPast;
import dev.leasehold.internal.value.Value;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.Key;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What the feeds' handlers have finished, in any process. It checks that no item comes before its
 * key's earlier ones, that a repeat is the same, and at the end that none is missing or made up.
 */
public final class Handled {
  /** A transaction may omit an old value, if the part it replaced times its keys passes this. */
  private static final int MOST_BEFORE_BYTES = 1 << 20;

  private final World world;
  private final Map<Key, NavigableMap<History.Id, Change>> changes = new HashMap<>();
  private final Map<String, List<String>> sales = new HashMap<>();
  private long items;
  private long repeats;

  public Handled(World world) {
    this.world = world;
  }

  public long items() {
    return items;
  }

  public long repeats() {
    return repeats;
  }

  /** Returns what finishes each of an entry's changes. */
  public List<Runnable> changes(FeedQuery.Entry entry) {
    List<Runnable> each = new ArrayList<>();
    ChangeBody.read(entry, change -> each.add(() -> add(entry.key(), change)));
    return each;
  }

  void add(Key key, Change change) {
    NavigableMap<History.Id, Change> known = changesOf(key);
    Map.Entry<History.Id, Change> last = known.lastEntry();
    Change first = known.putIfAbsent(change.id(), change);
    if (first != null) {
      repeated(key, tell(first), tell(change));
      return;
    }
    items++;
    boolean follows =
        last == null
            || (last.getKey().compareTo(change.id()) < 0
                && (change.kind() == Kind.ERASE || startsFrom(last.getValue().after(), change)));
    // A handler that was paused may finish what its successor could no longer read.
    boolean erased =
        known.tailMap(change.id(), false).values().stream().anyMatch(c -> c.kind() == Kind.ERASE);
    world.require(
        follows || erased, "feed", () -> key + ": " + tell(change) + " does not follow " + last);
  }

  private static boolean startsFrom(Value value, Change change) {
    Value before = change.before();
    return before == null ? mayOmit(value, change) : Arrays.equals(value.bytes(), before.bytes());
  }

  private static boolean mayOmit(Value before, Change change) {
    int keys = change.partners().size() + 1;
    return keys > 1 && replaced(before, change.after()) * keys > MOST_BEFORE_BYTES;
  }

  /** The length of the old value, less the start and the end that the new one shares. */
  private static long replaced(Value before, Value after) {
    byte[] old = before.bytes();
    byte[] next = after.bytes();
    if (old == null || next == null) {
      return before.size();
    }
    int start = Arrays.mismatch(old, next);
    if (start < 0) {
      return 0;
    }
    int end = 0;
    while (start + end < Math.min(old.length, next.length)
        && old[old.length - 1 - end] == next[next.length - 1 - end]) {
      end++;
    }
    return (long) old.length - start - end;
  }

  /** Returns what finishes each of an entry's events. */
  public List<Runnable> sales(FeedQuery.Entry entry) {
    List<Runnable> each = new ArrayList<>();
    EventBody.read(entry, event -> each.add(() -> add(entry.key(), event)));
    return each;
  }

  private void add(Key key, EventBody.Event event) {
    List<String> known = salesOf(key.name());
    int count = Math.toIntExact(Codecs.int64().decode(event.bytes()));
    String told = event.id() + " " + event.timeMillis() + " " + event.request();
    if (count <= known.size()) {
      repeated(key, known.get(count - 1), told);
      return;
    }
    items++;
    known.add(told);
    world.require(
        count == known.size(), "feed", () -> key + ": sale " + count + " is no. " + known.size());
  }

  private void repeated(Key key, String first, String again) {
    repeats++;
    world.require(first.equals(again), "feed", () -> key + ": " + first + " is now " + again);
  }

  /** Checks that a key's events are as many as its value has counted. */
  public void requireSales(String key, long count) {
    int handled = salesOf(key).size();
    world.require(
        handled == count, "feed", () -> key + " has had " + count + " sales, not " + handled);
  }

  /**
   * Compares a key's changes with its history, which began later and has been checked. The world
   * has run on since the history was read, so its last value may have expired.
   */
  public void requireChanges(Key key, List<KeyPast.Write> history) {
    if (history.isEmpty()) {
      return;
    }
    List<String> expected = history.stream().map(write -> tell(asChange(key, write))).toList();
    KeyPast.Write last = history.get(history.size() - 1);
    List<String> handled =
        changesOf(key).tailMap(history.get(0).record().id()).values().stream()
            .filter(change -> !isLaterExpiryOf(last, change))
            .map(Handled::tell)
            .toList();
    world.require(
        handled.equals(expected), "feed", () -> key + " has had " + expected + ", not " + handled);
  }

  private static boolean isLaterExpiryOf(KeyPast.Write write, Change change) {
    return change.kind() == Kind.EXPIRE
        && change.id().compareTo(write.record().id()) > 0
        && write.after().expires()
        && startsFrom(write.after(), change);
  }

  private NavigableMap<History.Id, Change> changesOf(Key key) {
    return changes.computeIfAbsent(key, unused -> new TreeMap<>());
  }

  private List<String> salesOf(String key) {
    return sales.computeIfAbsent(key, unused -> new ArrayList<>());
  }

  private Change asChange(Key key, KeyPast.Write write) {
    HistoryRecord record = write.record();
    Change handled = changesOf(key).get(record.id());
    boolean omits = handled != null && handled.before() == null && mayOmit(write.before(), handled);
    return new Change(
        record.id(),
        record.timeMillis(),
        record.kind(),
        record.request(),
        record.procedure(),
        record.partners().stream()
            .map(other -> new Partner(other.key().table(), other.key().name(), other.version()))
            .toList(),
        omits ? null : write.before(),
        write.after());
  }

  private static String tell(Change change) {
    Value before = change.before();
    return Arrays.asList(
            change.id(),
            change.timeMillis(),
            change.kind(),
            change.request(),
            change.procedure(),
            change.partners(),
            before == null ? "omitted" : Trails.print(Trails.decode(before.bytes())),
            Trails.print(Trails.decode(change.after().bytes())),
            change.after().expiresMillis())
        .toString();
  }
}
