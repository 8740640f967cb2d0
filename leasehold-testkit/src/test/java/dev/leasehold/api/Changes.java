package dev.leasehold.api;

import static java.util.Map.entry;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.History;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Procedure;
import dev.leasehold.Table;
import dev.leasehold.TableKey;
import dev.leasehold.Timers;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.internal.feed.ConsumerState;
import dev.leasehold.store.Feeds;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** A table of its own with something of every kind, and each call that can change any of that. */
final class Changes {
  record Purse(long gold) {
    Purse plus(long more) {
      return new Purse(gold + more);
    }
  }

  private static final Duration DAY = Duration.ofDays(1);
  private static final Duration WEEK = Duration.ofDays(7);
  private static final Purse RICH = new Purse(1000);

  private static final Command<Purse, Void, Void> EARN =
      new Command<>(
          "earn",
          1,
          Codecs.none(),
          Codecs.none(),
          (purse, none) -> {
            purse.set(purse.get().plus(1));
            return null;
          });

  private static final Command<Purse, Void, Void> EARN_LATER =
      new Command<>(
          "earn-later",
          1,
          Codecs.none(),
          Codecs.none(),
          (purse, none) -> {
            purse.schedule("wage", purse.now().plus(WEEK), EARN, null);
            return null;
          });

  private static final Transfer<Purse, Purse, Void, Void> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.none(),
          Codecs.none(),
          (from, to, none) -> {
            from.set(from.get().plus(-1));
            to.set(to.get().plus(1));
            return null;
          });

  private static final Transaction<Void, Void> TAX =
      new Transaction<>(
          "tax",
          1,
          Codecs.none(),
          Codecs.none(),
          (cells, none) -> {
            for (int i = 0; i < cells.size(); i++) {
              cells.<Purse>at(i).set(cells.<Purse>at(i).get().plus(-1));
            }
            return null;
          });

  static final Procedure<?, ?>[] PROCEDURES = {EARN, EARN_LATER, PAY, TAX};

  /** By the names of their methods. A word may follow, if one method has several forms. */
  static final Map<String, Consumer<Changes>> CALLS =
      Map.ofEntries(
          entry("Table.put", on -> on.hurried.put("ada", RICH)),
          entry("Table.putAll", on -> on.hurried.putAll(Map.of("ada", RICH, "bo", RICH))),
          entry("Table.putIfAbsent", on -> on.hurried.putIfAbsent("cy", RICH)),
          entry("Table.compareAndSet", on -> on.hurried.compareAndSet("bo", new Purse(5), RICH)),
          entry("Table.update", on -> on.hurried.update("ada", purse -> purse.plus(1))),
          entry("Table.apply", on -> on.hurried.apply("ada", EARN, null)),
          entry("Table.delete", on -> on.hurried.delete("ada")),
          entry("Table.erase", on -> on.hurried.erase("ada")),
          entry("Table.clear", on -> on.hurried.clear()),
          entry("AsyncTable.put", on -> on.hurried.async().put("ada", RICH).join()),
          entry(
              "AsyncTable.putAll",
              on -> on.hurried.async().putAll(Map.of("ada", RICH, "bo", RICH)).join()),
          entry("AsyncTable.putIfAbsent", on -> on.hurried.async().putIfAbsent("cy", RICH).join()),
          entry(
              "AsyncTable.compareAndSet",
              on -> on.hurried.async().compareAndSet("bo", new Purse(5), RICH).join()),
          entry(
              "AsyncTable.update",
              on -> on.hurried.async().update("ada", purse -> purse.plus(1)).join()),
          entry("AsyncTable.apply", on -> on.hurried.async().apply("ada", EARN, null).join()),
          entry("AsyncTable.delete", on -> on.hurried.async().delete("ada").join()),
          entry("AsyncTable.erase", on -> on.hurried.async().erase("ada").join()),
          entry("Leasehold.transact", on -> on.view.transact(PAY, on.ada(), on.bo(), null)),
          entry(
              "Leasehold.transact list",
              on -> on.view.transact(TAX, List.of(on.ada(), on.bo()), null)),
          entry(
              "Leasehold.transactAsync",
              on -> on.view.transactAsync(PAY, on.ada(), on.bo(), null).join()),
          entry(
              "Leasehold.transactAsync list",
              on -> on.view.transactAsync(TAX, List.of(on.ada(), on.bo()), null).join()),
          entry("History.keepFor", on -> on.hurried.history().keepFor(WEEK.plus(WEEK))),
          entry("History.shortenTo", on -> on.hurried.history().shortenTo(DAY)),
          entry("History.discard", on -> on.hurried.history().discard()),
          entry(
              "History.restore",
              on -> on.hurried.history().restore("bo", on.earlier, on.version, null)),
          entry(
              "History.restoreOneSided",
              on -> on.hurried.history().restoreOneSided("bo", on.earlier, on.version, null)),
          entry("Feed.keepFor", on -> on.hurried.changes().keepFor(WEEK.plus(WEEK))),
          entry("Feed.shortenTo", on -> on.hurried.changes().shortenTo(DAY)),
          entry("Feed.discard", on -> on.hurried.changes().discard()),
          entry("Feed.forget", on -> on.hurried.changes().forget("billing")),
          entry("Index.create", on -> on.hurried.index("-gold").create()),
          entry("Index.drop", on -> on.hurried.index("gold").drop()),
          entry("Timers.cancel", on -> on.view.timers().cancel(on.table.name(), "ada", "wage")));

  private final Leasehold member;
  private final Table<Purse> table;
  private final Table<byte[]> consumers;
  private final String consumer;
  private final History.State<Purse> earlier;
  private final long version;

  // What the calls go through.
  private final Leasehold view;
  private final Table<Purse> hurried;

  /** The member owns the keys, so that a write gets as far as the store in any case. */
  Changes(Leasehold member, String name, Duration timeout) {
    this.member = member;
    table = member.table(name, Codecs.json(Purse.class));
    table.history().keepFor(WEEK);
    table.changes().keepFor(WEEK);
    table.index("gold").create();
    List.of("ada", "bo", "cy").forEach(table::prefer);
    table.putAll(Map.of("ada", new Purse(100), "bo", new Purse(4)));
    table.put("bo", new Purse(5));
    table.apply("ada", EARN_LATER, null);
    History.Listing<Purse> past = table.history().list("bo", null, 1);
    earlier = past.entries().get(0).before();
    version = past.version();
    consumers = member.table(ConsumerState.TABLE, Codecs.bytes());
    consumer = ConsumerState.keyOf("billing", Feeds.changesOf(name));
    consumers.prefer(consumer);
    consumers.put(consumer, new byte[1]);
    view = member.withTimeout(timeout);
    hurried = table.withTimeout(timeout);
  }

  private TableKey<Purse> ada() {
    return hurried.key("ada");
  }

  private TableKey<Purse> bo() {
    return hurried.key("bo");
  }

  /** Returns all that the calls can change, once the writes that have begun are over. */
  List<?> state() {
    // Each commits behind the key's earlier writes, and changes nothing.
    Purse never = new Purse(-1);
    List.of("ada", "bo", "cy").forEach(key -> table.compareAndSet(key, never, never));
    consumers.compareAndSet(consumer, new byte[2], null);
    return Arrays.asList(
        table.getAll(List.of("ada", "bo", "cy")),
        table.history().keptFor(),
        table.changes().keptFor(),
        table.indexes().stream().map(Index::fields).map(String::valueOf).sorted().toList(),
        member.timers().of(table.name(), "ada", null, 9).items().stream()
            .map(Timers.Entry::name)
            .toList(),
        consumers.get(consumer) != null);
  }
}
