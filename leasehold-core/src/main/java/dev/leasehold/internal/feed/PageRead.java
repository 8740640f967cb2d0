package dev.leasehold.internal.feed;

import dev.leasehold.store.FeedQuery;
import java.util.function.Consumer;

/** One wish for a page. However often this object is passed on, the store is asked once. */
public final class PageRead {
  public final FeedQuery query;

  /** False if the range was at its end a moment ago, so that the page is likely to be small. */
  final boolean isBehind;

  final Consumer<FeedQuery.Page> reply;

  public PageRead(FeedQuery query, boolean isBehind, Consumer<FeedQuery.Page> reply) {
    this.query = query;
    this.isBehind = isBehind;
    this.reply = reply;
  }
}
