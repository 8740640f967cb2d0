package dev.leasehold.postgres;

import dev.leasehold.RequestId;
import dev.leasehold.internal.index.Definition;
import dev.leasehold.store.Call;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;
import dev.leasehold.store.TimerQuery;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One process's store. Commits have a lane of their own, so a wave of claims delays no write. */
final class OpenStore implements Store {
  private final Connections connections = new Connections();
  private final Lane<Commits.Pending> commits;

  /** An erasure takes as long as its key has receipts, so no other commit queues behind one. */
  private final Lane<Commits.Pending> erasures;

  private final Lane<Loads.Ask> loads;
  private final Lane<QuickReads.Read> reads;
  private final Lane<Scans.Ask> scans;
  private final Lane<HistoryReads.Ask> pages;
  private final Lane<HistorySettings.Ask<?>> settings;
  private final Lane<HistoryRemovals.Erasure> arguments;
  private final Lane<FeedReads.Ask> feeds;
  private final Lane<TimerReads.Ask> timers;
  private final Lane<IndexReads.Ask> queries;
  private final List<Lane<?>> lanes;
  private final Supplier<Duration> retention;
  private final Admission admission;
  private final IdsAhead idsAhead;
  private final Upkeep upkeep;
  private final Alterations alterations;

  OpenStore(Database database, List<Session> sessions, Admission admission, Executor engine)
      throws SQLException {
    this.admission = admission;
    idsAhead = admission.idsAhead;
    retention = admission::retention;
    alterations = new Alterations(database, sessions.get(0));
    IndexUpkeep indexes = new IndexUpkeep();
    commits =
        connections.lane(
            new Commits(database.ages, idsAhead, indexes, retention), engine, Lane.Kind.COMMITS);
    erasures =
        connections.lane(
            new Commits(database.ages, idsAhead, indexes, retention), engine, Lane.Kind.ERASURES);
    loads = connections.lane(new Loads(database.ages, retention), engine, Lane.Kind.LOADS);
    reads =
        connections.lane(
            new QuickReads(database, retention, this::readDurably), engine, Lane.Kind.QUICK_READS);
    scans = connections.lane(new Scans(), engine, Lane.Kind.CHORES);
    pages = connections.lane(new HistoryReads(database.ages, retention), engine, Lane.Kind.CHORES);
    settings =
        connections.lane((session, batch) -> batch.get(0).run(session), engine, Lane.Kind.CHORES);
    arguments = connections.lane(HistoryRemovals::eraseArguments, engine, Lane.Kind.CHORES);
    feeds = connections.lane(FeedReads::send, engine, Lane.Kind.CHORES);
    timers = connections.lane(TimerReads::send, engine, Lane.Kind.CHORES);
    queries = connections.lane(IndexReads::send, engine, Lane.Kind.CHORES);
    lanes =
        List.of(
            commits, erasures, reads, scans, loads, pages, settings, arguments, feeds, timers,
            queries);
    upkeep = new Upkeep(database, connections, admission, indexes);
    connections.start(sessions);
    upkeep.start();
  }

  @Override
  public Call claim(Key key, long epoch, Consumer<Claim> reply) {
    return claimFor(Reading.UNKNOWN, key, epoch, reply);
  }

  @Override
  public boolean namesOwners() {
    return true;
  }

  @Override
  public Call claimFor(long owner, Key key, long epoch, Consumer<Claim> reply) {
    return loads.add(Loads.claim(owner, key, epoch, claim -> reply.accept(idsAhead.shown(claim))));
  }

  @Override
  public Call commit(Commit commit, Consumer<Boolean> reply) {
    upkeep.clock.wrote(commit, System.nanoTime());
    return (commit.erases() ? erasures : commits).add(new Commits.Pending(commit, reply));
  }

  @Override
  public Call read(Key key, Consumer<Reading> reply) {
    return reads.add(new QuickReads.Read(key, reading -> reply.accept(idsAhead.shown(reading))));
  }

  private Call readDurably(Key key, Consumer<Reading> reply) {
    Call call = loads.add(Loads.read(key, reply));
    connections.flush(loads);
    return call;
  }

  @Override
  public Call scan(Scan scan, Consumer<Scan.Page> reply) {
    return scans.add(new Scans.Ask(scan, reply));
  }

  @Override
  public boolean takesPatches() {
    return true;
  }

  @Override
  public Call findReceipt(Key key, RequestId id, Consumer<Lookup> reply) {
    return loads.add(
        Loads.lookUp(key, id, retention.get(), found -> reply.accept(idsAhead.shown(found, id))));
  }

  @Override
  public boolean checksNames() {
    return true;
  }

  @Override
  public boolean canErase() {
    return alterations.hasIndex();
  }

  @Override
  public boolean keepsHistory() {
    return true;
  }

  @Override
  public Call setHistory(HistorySetting setting, Consumer<HistorySetting> reply) {
    Consumer<HistorySetting> then =
        setting.table().startsWith(Definition.PREFIX)
            ? reply.andThen(set -> upkeep.tendIndexes())
            : reply;
    return settings.add(HistorySettings.set(setting, then));
  }

  @Override
  public Call historySettings(Consumer<List<HistorySetting>> reply) {
    return settings.add(HistorySettings.list(reply));
  }

  @Override
  public Call readHistory(HistoryQuery query, Consumer<HistoryQuery.Page> reply) {
    return pages.add(new HistoryReads.Ask(query, reply));
  }

  @Override
  public Call eraseArguments(Key erased, long upToLife, Runnable reply) {
    return arguments.add(new HistoryRemovals.Erasure(erased, upToLife, reply));
  }

  @Override
  public boolean keepsFeeds() {
    return true;
  }

  @Override
  public Call readFeed(FeedQuery query, Consumer<FeedQuery.Page> reply) {
    return feeds.add(new FeedReads.Ask(query, reply));
  }

  @Override
  public boolean keepsTimers() {
    return true;
  }

  @Override
  public Call expectTimers(Runnable reply) {
    return settings.add(HistorySettings.expectTimers(reply));
  }

  @Override
  public Call readTimers(TimerQuery query, Consumer<TimerQuery.Page> reply) {
    return timers.add(new TimerReads.Ask(query, reply));
  }

  @Override
  public boolean keepsIndexes() {
    return true;
  }

  @Override
  public Call readIndex(IndexQuery query, Consumer<IndexQuery.Page> reply) {
    return queries.add(
        new IndexReads.Ask(
            query,
            page -> {
              if (page.state() == IndexQuery.State.BUILDING) {
                upkeep.tendIndexes();
              }
              reply.accept(page);
            }));
  }

  @Override
  public long queuedNanos() {
    return commits.queuedNanos + reads.queuedNanos + loads.queuedNanos;
  }

  @Override
  public long silentNanos() {
    return connections.silentNanos();
  }

  @Override
  public void flush() {
    lanes.forEach(connections::flush);
  }

  @Override
  public void close() {
    lanes.forEach(Lane::close);
    alterations.close();
    upkeep.close();
    connections.close();
    admission.close();
  }
}
