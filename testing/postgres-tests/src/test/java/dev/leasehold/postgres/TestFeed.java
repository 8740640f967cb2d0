package dev.leasehold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** A reader of one feed of events, and all that it has read. */
final class TestFeed {
  static final String NAME = Feeds.eventsOf("purchases");

  final List<FeedQuery.Entry> entries = new ArrayList<>();
  TestMember member;
  boolean missed;

  private final byte[][] cursors = new byte[Feeds.PARTS][];

  TestFeed(TestMember member) {
    this.member = member;
  }

  static Commit.Write emitting(Commit.Write write) {
    return write.with(new Attachment.Published(NAME, 1500, "bought".getBytes(UTF_8)));
  }

  /** Reads all that was committed before this call. */
  TestFeed drain() {
    for (boolean more = true; more; ) {
      more = false;
      var pages = IntStream.range(0, Feeds.PARTS).mapToObj(this::next).map(member::feed).toList();
      for (int part = 0; part < Feeds.PARTS; part++) {
        FeedQuery.Page page = pages.get(part).join();
        entries.addAll(page.entries());
        cursors[part] = page.next();
        missed |= page.missed();
        more |= page.more();
      }
    }
    return this;
  }

  List<Long> versionsOf(String name) {
    return entries.stream()
        .filter(entry -> entry.key().name().equals(name))
        .map(FeedQuery.Entry::version)
        .toList();
  }

  private FeedQuery next(int part) {
    return new FeedQuery(
        NAME, Feeds.startOf(part), Feeds.startOf(part + 1), cursors[part], FeedQuery.MOST_ENTRIES);
  }
}
