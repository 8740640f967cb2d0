package dev.leasehold.sim.game;

import dev.leasehold.AsyncTable;
import dev.leasehold.Codec;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.RequestOutcome;
import dev.leasehold.TableKey;
import dev.leasehold.store.Key;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One thing that the game wants done, however many calls it takes.
 *
 * @param number positive, and its own
 * @param effects one for each key
 * @param expected the value that a compare-and-set expects
 * @param livesMillis for each key, the time to live of the view that it is called through, or 0
 */
public record Request(
    int number,
    Kind kind,
    List<Integer> keys,
    List<Rules.Effect> effects,
    Rules.Temper temper,
    int @Nullable [] expected,
    List<Long> livesMillis) {
  /** The calls of the public API. */
  public enum Kind {
    GET,
    PUT,
    PUT_IF_ABSENT,
    DELETE,
    ERASE,
    COMPARE_AND_SET,
    LAMBDA,
    COMMAND,
    TRANSFER,
    TRANSACTION,
    PREFER,
    RELEASE,
    OWNER;

    /** Whether the call takes a request id. */
    public boolean writes() {
      return this != GET && this != PREFER && this != RELEASE && this != OWNER;
    }
  }

  /** Names the key with this index. Keys take turns among the tables, one for each codec. */
  public static Key key(int index) {
    return new Key("t" + index % Trails.CODECS.size(), "k" + index);
  }

  /** Whether this is one of the game's keys. A scenario may have other tables. */
  public static boolean holdsTrail(Key key) {
    return key.table().length() == 2;
  }

  /** Makes the call. The future gives its result as text, in which {@code <...>} holds trails. */
  public CompletableFuture<String> call(Leasehold member, @Nullable RequestId id) {
    List<TableKey<int[]>> all =
        IntStream.range(0, keys.size()).mapToObj(at -> view(member, at)).toList();
    AsyncTable<int[]> table = all.get(0).table().async();
    String key = all.get(0).key();
    int[] fresh = {number};
    int[] argument = Rules.argument(this);
    return switch (kind) {
      case GET -> table.get(key).thenApply(this::show);
      case PUT -> table.put(key, fresh, id).thenApply(done -> "done");
      case PUT_IF_ABSENT -> table.putIfAbsent(key, fresh, id).thenApply(String::valueOf);
      case DELETE -> table.delete(key, id).thenApply(done -> "done");
      case ERASE -> table.erase(key, id).thenApply(done -> "done");
      case COMPARE_AND_SET ->
          table
              .compareAndSet(
                  key, expected, effects.get(0) == Rules.Effect.DELETE ? null : fresh, id)
              .thenApply(String::valueOf);
      case LAMBDA ->
          table
              .update(key, "append", trail -> Rules.update(spoil(trail), this), id)
              .thenApply(this::show);
      case COMMAND -> table.apply(key, Rules.COMMAND, argument, id);
      case TRANSFER -> member.transactAsync(Rules.TRANSFER, all.get(0), all.get(1), argument, id);
      case TRANSACTION -> member.transactAsync(Rules.TRANSACTION, all, argument, id);
      case PREFER -> table.prefer(key).thenApply(done -> "done");
      case RELEASE -> table.release(key).thenApply(done -> "done");
      case OWNER -> table.owner(key).thenApply(String::valueOf);
    };
  }

  private TableKey<int[]> view(Leasehold member, int at) {
    TableKey<int[]> plain = open(member, keys.get(at));
    long life = livesMillis.get(at);
    return life == 0
        ? plain
        : plain.table().expiringAfter(Duration.ofMillis(life)).key(plain.key());
  }

  /** Asks what became of it. */
  public CompletableFuture<RequestOutcome> outcome(Leasehold member, RequestId id) {
    return member.outcomeOfAsync(
        id, keys.stream().map(index -> open(member, index)).toArray(TableKey<?>[]::new));
  }

  /** Opens the table of the key with this index. */
  public static TableKey<int[]> open(Leasehold member, int index) {
    Key key = key(index);
    return member.table(key.table(), codec(index)).key(key.name());
  }

  private static Codec<int[]> codec(int index) {
    return Trails.CODECS.get(index % Trails.CODECS.size());
  }

  private String show(int @Nullable [] trail) {
    return "<" + Trails.print(spoil(trail)) + ">";
  }

  /** Returns a copy of a value, and ruins the original if its codec says that callers may. */
  private int @Nullable [] spoil(int @Nullable [] trail) {
    if (trail == null || codec(keys.get(0)).isImmutable(trail)) {
      return trail;
    }
    int[] copy = trail.clone();
    Arrays.fill(trail, Integer.MAX_VALUE);
    return copy;
  }

  @Override
  public String toString() {
    return "#"
        + number
        + " "
        + kind
        + " "
        + keys.stream().map(Request::key).toList()
        + (kind.writes() ? " " + effects + " " + temper : "")
        + (livesMillis.stream().anyMatch(life -> life != 0) ? " for " + livesMillis : "")
        + (kind == Kind.COMPARE_AND_SET ? " from " + Trails.print(expected) : "");
  }
}
