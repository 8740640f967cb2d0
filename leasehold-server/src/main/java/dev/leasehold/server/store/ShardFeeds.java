package dev.leasehold.server.store;

import dev.leasehold.internal.shard.FeedMessages.ReadFeed;
import dev.leasehold.server.replication.Figure;
import dev.leasehold.server.store.FeedLayout.Locator;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.Key;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;

/** Keeps the entries of a shard's feeds. Their settings and periods are {@link ShardHistory}'s. */
final class ShardFeeds implements Keeper {
  private final ShardState state;
  private final Storage storage;
  private final HistoryTables tables;
  private final LongAdder readEntries = new LongAdder();
  private long filedEntries;

  ShardFeeds(ShardState state) {
    this.state = state;
    this.storage = state.storage;
    this.tables = state.summary.history;
  }

  @Override
  public List<Figure> figures() {
    return List.of(
        new Figure("store_feed_entries_total", "Entries filed in feeds", filedEntries),
        new Figure(
            "store_feed_entries_read_total", "Entries of feeds sent to readers", readEntries.sum()),
        new Figure(
            "store_feed_disk_bytes",
            "About how much of the database's files is feeds",
            bytesOf(FeedLayout.ENTRIES) + bytesOf(FeedLayout.LOCATORS)));
  }

  private long bytesOf(byte[] start) {
    return storage.bytesIn(start, Database.Range.startingWith(start).to());
  }

  /** A write must not go around its table's feed of changes. */
  @Override
  public boolean refuses(Commit.Write write) {
    String changes = tables.changesOf(write.key().table());
    return changes != null && write.publishedIn(changes) == null;
  }

  @Override
  public void write(Commit commit) {
    for (int i = 0; i < commit.writes().size(); i++) {
      Commit.Write write = commit.writes().get(i);
      for (int j = 0; j < write.attachments().size(); j++) {
        if (write.attachments().get(j) instanceof Attachment.Published published) {
          publish(commit.member(), write, published);
        }
      }
    }
  }

  private void publish(long member, Commit.Write write, Attachment.Published published) {
    if (published.body().length == 0 || !tables.of(published.feed()).setting().isOn()) {
      return;
    }
    Key key = write.key();
    long version = write.row().version();
    TableHistory feed = tables.open(published.feed());
    long serial = tables.nextSerial(key.position(), member, published.timeMillis());
    long period = feed.file(published.timeMillis(), Feeds.partOf(key.position()), serial);
    byte[] body = published.body();
    FeedDeltas.Filed filed =
        mayShorten(write, body)
            ? FeedDeltas.shorten(storage, feed.setting(), period, serial, key, version, body)
            : null;
    Locator locator = filed == null ? Locator.whole(serial) : filed.locator();
    storage.put(
        FeedLayout.entryKey(feed.setting(), period, locator, key, version),
        filed == null ? body : filed.value());
    storage.put(FeedLayout.locatorKey(feed.setting(), period, key, version), locator.toBytes());
    filedEntries++;
  }

  /** Another replica may have an earlier release's entry, which is whole, in its snapshot. */
  private boolean mayShorten(Commit.Write write, byte[] body) {
    return FeedDeltas.isLarge(body)
        && !write.erases()
        && !state.keepers.get(Archive.class).isReplayingEarlierLog.getAsBoolean();
  }

  @Override
  public boolean mayHold(String table) {
    return tables.all().stream()
        .anyMatch(feed -> feed.setting().isOn() && ErasedEntries.mayHold(feed.setting(), table));
  }

  @Override
  public ErasedSearch searchErased() {
    return new ErasedEntries(tables);
  }

  @Override
  public Screen screen() {
    return ErasureMarks.screen(FeedLayout::versionOf);
  }

  @Override
  public void lead(Leading leading) {
    FeedRequests requests =
        new FeedRequests(state, leading.sortedReads(Storage.Index.FEEDS), readEntries);
    leading.onQuery(ReadFeed.class, (caller, read) -> requests.read(caller, read.query()));
  }
}
