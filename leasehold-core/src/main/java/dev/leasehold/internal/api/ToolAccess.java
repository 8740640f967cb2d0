package dev.leasehold.internal.api;

import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.NotAppliedException;
import dev.leasehold.Page;
import dev.leasehold.RefusedException;
import dev.leasehold.Topic;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.call.Change;
import dev.leasehold.internal.call.TimerListCall;
import dev.leasehold.internal.call.TrialCall;
import dev.leasehold.internal.feed.FeedScan;
import dev.leasehold.internal.key.OwnedKeys;
import dev.leasehold.internal.migrate.ClusterAccess;
import dev.leasehold.internal.migrate.Patience;
import dev.leasehold.internal.peer.Stamp;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.schema.SchemaEntry;
import dev.leasehold.internal.value.Intent;
import dev.leasehold.internal.value.TableNames;
import dev.leasehold.internal.value.TimerBody;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.version.OpenVersions;
import dev.leasehold.internal.version.Subject;
import dev.leasehold.internal.version.Versions;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Timer;
import dev.leasehold.store.TimerQuery;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A migration's way into the cluster. Several members may share its writes. */
public final class ToolAccess implements ClusterAccess {
  /** What the history of a key calls its conversion. */
  private static final String PROCEDURE = "leasehold.migrate";

  private static final int PAGE_ITEMS = 1000;

  private final List<Gate> gates;
  private final Gate gate;
  private final OwnedKeys owned;

  private final BooleanSupplier hasLease;

  /** The member's count of lost and granted leases at the last {@link #confirm}. */
  private volatile long confirmedAt = -1;

  /** One that rewrites nothing. */
  ToolAccess(List<Gate> gates) {
    this(gates, () -> false);
  }

  private ToolAccess(List<Gate> gates, BooleanSupplier hasLease) {
    this.gates = gates;
    this.hasLease = hasLease;
    gate = gates.get(0);
    owned = gate.entrance.keys();
  }

  /** Takes members that open no table with a codec of their own. */
  public static ToolAccess of(List<Leasehold> members) {
    return new ToolAccess(
        members.stream().map(member -> ((Client) member).gate).toList(), members.get(0)::isReady);
  }

  @Override
  public Versions confirm(Subject subject, int version) {
    return Patience.with(
        () -> {
          long changes = open().leaseChanges();
          if (!hasLease.getAsBoolean()) {
            throw new NotAppliedException("This command has no lease");
          }
          Versions versions = SchemaEntry.of(storedEntry(subject.entry())).versions();
          confirmedAt = versions.written() == version ? changes : -1;
          return versions;
        });
  }

  private boolean mayRewrite() {
    return hasLease.getAsBoolean() && open().leaseChanges() == confirmedAt;
  }

  @Override
  public TrialCall.Answers ask(
      @Nullable Address member, Subject subject, LongFunction<TrialMessage> question) {
    return RunningBuilds.ask(gate, member, subject.entry(), question);
  }

  @Override
  public OpenVersions open() {
    return owned.schemas.versions;
  }

  @Override
  public List<Subject> versionedPayloads() {
    return storedEntries().keySet().stream()
        .flatMap(name -> Subject.ofPayloadsEntry(name).stream())
        .toList();
  }

  /** Returns the entries of all subjects that can be read, by their names. */
  Map<String, SchemaEntry> entries() {
    Map<String, SchemaEntry> all = new TreeMap<>();
    storedEntries()
        .forEach(
            (name, stored) -> {
              try {
                all.put(name, SchemaEntry.of(stored));
              } catch (CodecException unreadable) {
                all.put(name, SchemaEntry.NONE);
              }
            });
    return all;
  }

  private Map<String, byte[]> storedEntries() {
    Map<String, byte[]> all = new TreeMap<>();
    readValues(
        SchemaEntry.TABLE,
        page -> {
          page.stream()
              .filter(
                  entry ->
                      !TableNames.isReserved(entry.name())
                          || Subject.ofPayloadsEntry(entry.name()).isPresent())
              .forEach(entry -> all.put(entry.name(), entry.bytes()));
          return true;
        });
    return all;
  }

  /** Whether anything of a subject is stored. */
  boolean holdsAny(Subject subject) {
    AtomicBoolean found = new AtomicBoolean();
    try {
      read(
          subject,
          page -> {
            found.set(!page.isEmpty());
            return page.isEmpty();
          });
    } catch (UnsupportedOperationException keepsNoTimersOrFeeds) {
      return false;
    }
    return found.get();
  }

  @Override
  public boolean isCurrent() {
    return owned.clusterLevel.has(Level.V0_13);
  }

  @Override
  public SchemaEntry entryOf(Subject subject) {
    return SchemaEntry.of(Patience.with(() -> storedEntry(subject.entry())));
  }

  /** A lost entry is put back only when a member opens its table. */
  byte @Nullable [] storedEntry(String name) {
    TableCalls<byte[]> entries = OpenTables.entries(gate, owned);
    byte[] entry = gate.await(entries.get(name));
    return entry != null
        ? entry
        : EntryCopies.namesOf(name).stream()
            .flatMap(copy -> Stream.ofNullable(gate.await(entries.get(copy))))
            .max(Comparator.comparingInt(copy -> copy.length))
            .orElse(null);
  }

  @Override
  public Versions change(Subject subject, UnaryOperator<Versions> change) {
    TableCalls<byte[]> entries = OpenTables.entries(gate, owned);
    String name = subject.entry();
    while (true) {
      byte[] stored = Patience.with(() -> gate.await(entries.get(name)));
      SchemaEntry entry =
          SchemaEntry.of(stored != null ? stored : Patience.with(() -> storedEntry(name)));
      Versions changed = change.apply(entry.versions());
      byte[] bytes = entry.with(changed).toBytes();
      if (changed.equals(entry.versions())
          || Patience.with(() -> gate.await(entries.compareAndSet(name, stored, bytes, null)))) {
        return changed;
      }
    }
  }

  @Override
  public void read(Subject subject, Predicate<List<Item>> taker) {
    switch (subject.kind()) {
      case TABLE -> readValues(subject.name(), taker);
      case TOPIC -> readEvents(subject.name(), taker);
      case TIMERS -> {
        // A timer only ever passes from the first queue to the second.
        var unused = readTimers(subject, false, taker) && readTimers(subject, true, taker);
      }
    }
  }

  /** The next page is on its way while the taker has one. */
  private void readValues(String table, Predicate<List<Item>> taker) {
    TableCalls<byte[]> raw = new TableCalls<>(gate, owned.table(table), Codecs.bytes(), 0);
    CompletableFuture<Page<Page.Item<byte[]>>> ahead = null;
    String after = null;
    boolean goesOn = true;
    while (goesOn) {
      String at = after;
      Page<Page.Item<byte[]>> early = ahead == null ? null : ahead.exceptionally(e -> null).join();
      Page<Page.Item<byte[]>> page =
          early != null
              ? early
              : Patience.with(() -> gate.await(raw.scan("", at, Scan.MOST_KEYS, false)));
      after = page.next();
      ahead = after == null ? null : gate.async(raw.scan("", after, Scan.MOST_KEYS, false));
      goesOn =
          taker.test(page.items().stream().map(item -> itemOf(table, item)).toList())
              && after != null;
    }
  }

  private Item itemOf(String table, Page.Item<byte[]> value) {
    byte[] before = value.value();
    return new Item(
        value.key(),
        before,
        value.expiresAt().orElse(null),
        after -> replace(table, value.key(), before, after));
  }

  @SuppressWarnings("NullAway") // The command has no argument and no result.
  private CompletableFuture<Boolean> replace(
      String table, String key, byte[] before, byte[] after) {
    // No member registers it, so it runs in this process, which has the bytes.
    Command<byte[], Void, Void> command =
        new Command<>(
            PROCEDURE,
            1,
            Codecs.none(),
            Codecs.none(),
            (cell, none) -> {
              if (!mayRewrite() || !Arrays.equals(cell.get(), before)) {
                throw new RefusedException("The value has changed");
              }
              cell.set(after);
              return null;
            });
    Gate writer = gates.get(Math.floorMod(key.hashCode(), gates.size()));
    TableCalls<byte[]> raw =
        new TableCalls<>(
            writer, writer.entrance.keys().open(table, Codecs.bytes()), Codecs.bytes(), 0);
    return writer
        .start(raw.apply(key, command, null, null))
        .future
        .handle((none, failure) -> hasReplaced(failure));
  }

  private static boolean hasReplaced(@Nullable Throwable failure) {
    if (failure instanceof RuntimeException other && !(failure instanceof RefusedException)) {
      throw other;
    }
    return failure == null;
  }

  private boolean readTimers(Subject subject, boolean failing, Predicate<List<Item>> taker) {
    byte[] after = null;
    do {
      TimerQuery query =
          new TimerQuery.Due(failing, 0, RangeMap.SPACE, Long.MAX_VALUE, after, PAGE_ITEMS);
      TimerQuery.Page page =
          Patience.with(
              () ->
                  gate.await(
                      new PreparedCall<TimerQuery.Page, TimerQuery.Page>(
                          ClusterTimers.ALL.table(),
                          "timers",
                          (router, done) ->
                              new TimerListCall(router, ClusterTimers.ALL, query, done),
                          found -> found)));
      if (!taker.test(page.timers().stream().flatMap(each -> itemOf(subject, each)).toList())) {
        return false;
      }
      after = page.next();
    } while (after != null);
    return true;
  }

  private Stream<Item> itemOf(Subject subject, Timer timer) {
    TimerBody body = TimerBody.of(timer.body());
    byte[] argument = body.argument().bytes();
    if (argument == null || !subject.equals(Subject.timers(timer.command(), body.version()))) {
      return Stream.empty();
    }
    String name = timer.key() + " (timer '" + timer.name() + "')";
    return Stream.of(new Item(name, argument, null, after -> replace(timer, body, after)));
  }

  /**
   * The write names the timer's token, as a run does, so just one of the two takes effect. The next
   * pass finds out what a failure has meant.
   */
  private CompletableFuture<Boolean> replace(Timer timer, TimerBody body, byte[] argument) {
    if (!mayRewrite()) {
      return CompletableFuture.completedFuture(false);
    }
    TimerBody converted =
        new TimerBody(
            body.version(), body.setForMillis(), Value.of(argument), body.sender(), body.problem());
    Intent again =
        new Intent.SetTimer(
            0,
            timer.key(),
            timer.name(),
            timer.dueMillis(),
            timer.failures(),
            timer.command(),
            converted.toBytes());
    Stamp stamp =
        new Stamp(
            gate.stamp(null, PROCEDURE, List.of(), Codecs.none()).id(),
            false,
            0,
            new Stamp.DueTimer(timer.name(), timer.token(), body.setForMillis(), false));
    Change change = Change.intending(timer.key(), stamp, again);
    return gate.start(PreparedWrite.of(gate, "migrateTimer", "", change, null, result -> result))
        .future
        .handle((result, failure) -> failure == null);
  }

  private void readEvents(String topic, Predicate<List<Item>> taker) {
    StoredFeed<Feed.Event<byte[]>> feed =
        StoredFeed.eventsOf(gate, owned.schemas, new Topic<>(topic, Codecs.bytes()));
    List<Item> page = new ArrayList<>();
    Patience.with(
        () -> {
          FeedScan scan = feed.scan();
          try {
            feed.read(scan, event -> take(event, page, taker));
          } catch (CancellationException hasSeenEnough) {
            return false;
          }
          return taker.test(page);
        });
  }

  private static void take(Feed.Event<byte[]> event, List<Item> page, Predicate<List<Item>> taker) {
    page.add(new Item(event.id(), Objects.requireNonNull(event.bytes()), null, null));
    if (page.size() == PAGE_ITEMS) {
      if (!taker.test(List.copyOf(page))) {
        throw new CancellationException();
      }
      page.clear();
    }
  }
}
