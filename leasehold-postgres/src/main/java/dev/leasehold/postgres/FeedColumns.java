package dev.leasehold.postgres;

import dev.leasehold.postgres.BatchedWrite.Brought;
import dev.leasehold.postgres.Session.Named;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Attachment.Published;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistorySetting;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** What a batch publishes, as {@code commit_4} takes it. */
final class FeedColumns {
  private FeedColumns() {}

  static List<Named> of(List<BatchedWrite> writes) {
    List<Brought<Published>> entries = new ArrayList<>();
    for (BatchedWrite each : writes) {
      for (Attachment attachment : each.write().attachments()) {
        if (attachment instanceof Published published) {
          entries.add(new Brought<>(each, published));
        }
      }
    }
    if (entries.isEmpty()) {
      return List.of();
    }
    entries.removeIf(entry -> entry.item().body().length == 0);
    // A part is read by itself, so its entries should share their pages on the disk.
    entries.sort(Comparator.comparingInt(FeedColumns::part));
    List<String> feeds = entries.stream().map(entry -> entry.item().feed()).distinct().toList();
    List<HistorySetting> first = feeds.stream().map(Feeds::firstSetting).toList();
    return List.of(
        new Named("with_changes", Columns.flags(writes, FeedColumns::bringsChanges)),
        new Named("feeds", Columns.texts(feeds, feed -> feed)),
        new Named("first_eras", Columns.numbers(first, HistorySetting::era)),
        new Named("first_keeps", Columns.numbers(first, HistorySetting::keepMillis)),
        new Named("entry_commits", Columns.numbers(entries, Brought::commit)),
        new Named(
            "entry_feeds", Columns.numbers(entries, e -> feeds.indexOf(e.item().feed()) + 1L)),
        new Named("entry_parts", Columns.numbers(entries, FeedColumns::part)),
        new Named("entry_keys", Columns.bytes(entries, Brought::key)),
        new Named("entry_versions", Columns.numbers(entries, e -> e.by().write().row().version())),
        new Named("entry_times", Columns.numbers(entries, e -> e.item().timeMillis())),
        new Named("entry_bodies", Columns.bytes(entries, e -> e.item().body())));
  }

  private static int part(Brought<Published> entry) {
    return entry.by().write().key().slot(Feeds.PARTS);
  }

  private static boolean bringsChanges(BatchedWrite each) {
    return each.write().publishedIn(Feeds.changesOf(each.write().key().table())) != null;
  }
}
