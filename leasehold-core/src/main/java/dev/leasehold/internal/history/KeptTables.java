package dev.leasehold.internal.history;

import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.store.FeedQuery;
import dev.leasehold.store.Feeds;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistorySetting;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Which tables keep their history, or which their changes, as far as the store has told this
 * member.
 */
final class KeptTables {
  /** No commit is rejected for having records, so only asking shows that they are not wanted. */
  private static final long ASK_AGAIN_NANOS = 10 * Timing.SECOND_NANOS;

  private static final class Told {
    /** The era in which it is kept, or 0 if it is not. */
    long keptIn;

    long askedNanos;

    /** The shards that owe an answer. One that is down must not keep another from being asked. */
    final BitSet asked = new BitSet();
  }

  /** Asks a store for the setting by which it judges a key's commits. */
  private interface Question {
    void ask(Store store, Key key, Consumer<HistorySetting> reply);
  }

  private final Context context;
  private final Predicate<Store> isOffered;
  private final Question question;
  private final Map<String, Told> tables = new HashMap<>();
  private boolean anyWasKept;

  private KeptTables(Context context, Predicate<Store> isOffered, Question question) {
    this.context = context;
    this.isOffered = isOffered;
    this.question = question;
  }

  static KeptTables ofHistory(Context context) {
    return new KeptTables(
        context,
        Store::keepsHistory,
        (store, key, reply) ->
            store.readHistory(
                new HistoryQuery(key, null, 0), page -> reply.accept(page.setting())));
  }

  static KeptTables ofChanges(Context context) {
    return new KeptTables(
        context,
        Store::keepsFeeds,
        (store, key, reply) ->
            store.readFeed(
                new FeedQuery(
                    Feeds.changesOf(key.table()), key.position(), key.position() + 1, null, 0),
                page -> reply.accept(page.setting())));
  }

  boolean isKept(Key key) {
    Told told = anyWasKept ? tables.get(key.table()) : null;
    return told != null && told.keptIn != 0;
  }

  void askOnce(Key key) {
    if (!tables.containsKey(key.table())) {
      ask(key);
    }
  }

  void askIfDue(Key key) {
    Told told = tables.get(key.table());
    if (told == null || context.now() - told.askedNanos > ASK_AGAIN_NANOS) {
      ask(key);
    }
  }

  /** Asks for the setting by which the store judges this key's commits. */
  void ask(Key key) {
    if (!context.hasStore()) {
      return;
    }
    Told told = tables.computeIfAbsent(key.table(), unused -> new Told());
    int shard = context.shards.of(key);
    if (told.asked.get(shard) || !isOffered.test(context.store())) {
      return;
    }
    told.asked.set(shard);
    told.askedNanos = context.now();
    question.ask(
        context.store(),
        key,
        setting -> {
          told.asked.clear(shard);
          heard(told, setting);
        });
  }

  /**
   * An old "on" counts too, since a shard that lags or was restored rejects commits by it. Needless
   * records only cost bytes.
   */
  private void heard(Told told, HistorySetting setting) {
    if (setting.isOn()) {
      told.keptIn = setting.era();
      anyWasKept = true;
    } else if (setting.era() > told.keptIn) {
      told.keptIn = 0;
    }
  }
}
