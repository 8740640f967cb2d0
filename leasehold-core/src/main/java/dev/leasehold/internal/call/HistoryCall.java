package dev.leasehold.internal.call;

import dev.leasehold.internal.index.Definition;
import dev.leasehold.store.Call;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes one of the store's calls about history, or about the feed or index that is its key's table.
 */
public final class HistoryCall<T> extends Inquiry<T> {
  private final BiFunction<Store, Consumer<T>, Call> question;
  private @Nullable T answer;

  public HistoryCall(
      Router router,
      Key key,
      BiFunction<Store, Consumer<T>, Call> question,
      Completion<T> completion) {
    super(router, key, Waits.STORE, completion);
    this.question = question;
  }

  @Override
  void attempt() {
    if (answer != null) {
      succeed(answer);
    } else if (!router.context.hasStore()) {
      router.backOff(this);
    } else if (lacking(router.context.store()) == null) {
      asked = question.apply(router.context.store(), this::heard);
    } else {
      router.end(this);
      completion.fail(
          new UnsupportedOperationException(
              "This store cannot keep " + lacking(router.context.store())));
    }
  }

  /** Names what the call is about, if the store cannot keep that. */
  private @Nullable String lacking(Store store) {
    if (Feeds.isFeed(key.table())) {
      return store.keepsFeeds() ? null : "feeds";
    } else if (key.table().startsWith(Definition.PREFIX)) {
      return store.keepsIndexes() ? null : "indexes";
    }
    return store.keepsHistory() ? null : "history";
  }

  private void heard(T reply) {
    if (router.context.isAbandoned()) {
      return;
    }
    asked = null;
    answer = reply;
    // No write is shown while its owner may still be showing the value before it.
    if (reply instanceof HistoryQuery.Page page
        && page.reading() != null
        && page.reading().waitNanos() > 0) {
      router.pause(this, page.reading().waitNanos());
    } else {
      attempt();
    }
  }
}
