package dev.leasehold.sim;

import dev.leasehold.NotAppliedException;
import dev.leasehold.Page;
import dev.leasehold.Query;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.sim.check.Durable;
import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One query of an index, each page through any member, checked against what the store has held. A
 * value that a page shows also enters the history, as a {@code get} would.
 */
final class Searcher {
  /** Both indexes begin with a trail's length. One goes on by its head, from the highest down. */
  static final List<List<String>> FIELDS = List.of(List.of("length"), List.of("length", "-head"));

  private record Shown(int key, int @Nullable [] trail) {}

  private final Cluster cluster;
  private final World world;
  private final Durable durable;
  private final int someKey;
  private final Definition index;
  private final int least;
  private final int most;
  private final boolean descends;
  private final boolean wantsValues;
  private final int[] atStart;
  private final List<Integer> found = new ArrayList<>();
  private int triesLeft = 40;

  /** Whether it has come to the last page. */
  boolean hasEnded;

  /** Asks an index of this key's table, for all of it or for some lengths near that key's. */
  Searcher(Cluster cluster, int someKey, Definition index, boolean wantsAll) {
    this.cluster = cluster;
    this.world = cluster.world;
    this.durable = cluster.servers.durable;
    this.someKey = someKey;
    this.index = index;
    int[] trail = durable.trail(someKey);
    int length = trail == null ? 1 : trail.length;
    this.least = wantsAll ? 0 : length - world.random().nextInt(2);
    this.most = wantsAll ? Integer.MAX_VALUE : length + world.random().nextInt(-1, 3);
    this.descends = world.chance(0.5);
    this.wantsValues = world.chance(0.3);
    this.atStart = commitsSoFar();
  }

  private int[] commitsSoFar() {
    return IntStream.range(0, cluster.mix.keys()).map(this::commitsThatMustShow).toArray();
  }

  /** A key that is read, for its value or since its time is up, shows what its owner does. */
  private int commitsThatMustShow(int key) {
    boolean mayBeRead = wantsValues || durable.expiresMillis(key) != ExpiryHeader.NEVER;
    return mayBeRead ? durable.commitsShown(key) : durable.commits(key);
  }

  void readPage(Service member, @Nullable String after) {
    if (!member.up() || member.machine().paused() || triesLeft-- == 0) {
      return;
    }
    int[] atCall = commitsSoFar();
    Request read =
        wantsValues ? cluster.request(Request.Kind.GET, Rules.Temper.WILLING, someKey) : null;
    if (read != null) {
      cluster.history.called(read, this);
    }
    var unused =
        ask(member, after)
            .whenComplete(
                (page, failure) ->
                    world.after(0, () -> answered(member, read, page, failure, atCall)));
  }

  private CompletableFuture<Page<Shown>> ask(Service member, @Nullable String after) {
    Query<int[]> query =
        Request.open(member.leasehold(), someKey)
            .table()
            .index(index.fieldNames().toArray(String[]::new))
            .atLeast(least)
            .atMost(most);
    query = descends ? query.descending() : query;
    int limit = world.random().nextInt(1, 5);
    return wantsValues
        ? query
            .pageAsync(after, limit)
            .thenApply(
                page ->
                    new Page<>(
                        page.items().stream().map(item -> shown(item.key(), item.value())).toList(),
                        page.next()))
        : query
            .keysAsync(after, limit)
            .thenApply(
                page ->
                    new Page<>(
                        page.items().stream().map(name -> shown(name, null)).toList(),
                        page.next()));
  }

  private static Shown shown(String name, int @Nullable [] trail) {
    return new Shown(Integer.parseInt(name.substring(1)), trail);
  }

  private void answered(
      Service member,
      @Nullable Request read,
      @Nullable Page<Shown> page,
      @Nullable Throwable failure,
      int[] atCall) {
    if (read != null) {
      cluster.history.answered(read, asRead(page));
    }
    if (page == null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      world.require(
          cause instanceof NotAppliedException, "outcome", () -> "a query ended in " + cause);
      return;
    }
    page.items().forEach(item -> take(item, atCall));
    if (page.next() == null) {
      end();
    } else {
      Service other = world.pick(cluster.services);
      readPage(other.up() ? other : member, page.next());
    }
  }

  private Answer asRead(@Nullable Page<Shown> page) {
    return (page == null ? List.<Shown>of() : page.items())
        .stream()
            .filter(item -> item.key == someKey)
            .map(
                item ->
                    new Answer(Answer.Outcome.APPLIED, "<" + Trails.print(item.trail) + ">", null))
            .findAny()
            .orElse(new Answer(Answer.Outcome.NOT_APPLIED, "not on this page", null));
  }

  private boolean matches(int @Nullable [] trail) {
    return trail != null && trail.length >= least && trail.length <= most;
  }

  private void take(Shown item, int[] atCall) {
    found.add(item.key);
    world.require(
        durable.trailsSince(item.key, atCall[item.key]).stream()
            .anyMatch(held -> matches(held) && (!wantsValues || Arrays.equals(held, item.trail))),
        "index",
        () -> "k" + item.key + " had no value for " + this + " during the call");
  }

  /** The keys that have not changed must each have come once, in order. */
  private void end() {
    hasEnded = true;
    cluster.count("queries", 1);
    Comparator<Integer> order =
        Comparator.<Integer>comparingInt(key -> first(key).length)
            .thenComparingInt(key -> index.fields().size() > 1 ? -Trails.head(first(key)) : 0)
            .thenComparing(key -> Request.key(key).name());
    List<Integer> steady =
        IntStream.range(0, atStart.length)
            .filter(key -> Request.key(key).table().equals(index.table()))
            .filter(this::hasMatchedUnchanged)
            .boxed()
            .sorted(descends ? order.reversed() : order)
            .toList();
    world.require(
        found.stream().filter(steady::contains).toList().equals(steady),
        "index",
        () -> this + " gave the keys " + found + ", though " + steady + " stood still");
  }

  private int[] first(int key) {
    return Objects.requireNonNull(durable.trailsSince(key, atStart[key]).get(0));
  }

  private boolean hasMatchedUnchanged(int key) {
    List<int @Nullable []> held = durable.trailsSince(key, atStart[key]);
    return matches(held.get(0)) && held.stream().allMatch(each -> Arrays.equals(each, held.get(0)));
  }

  @Override
  public String toString() {
    return index + " from " + least + " to " + most + (descends ? ", descending" : "");
  }
}
