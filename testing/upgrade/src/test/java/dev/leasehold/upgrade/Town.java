package dev.leasehold.upgrade;

import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Migration;
import dev.leasehold.Ranking;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.Transfer;
import dev.leasehold.postgres.PostgresStore;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongConsumer;

/**
 * A game that keeps every feature busy and checks its own answers. It runs on the jars of 0.12.0
 * and of this build. A call that fails or answers wrongly prints a line that starts with FAILED.
 */
final class Town implements AutoCloseable {
  static final long FORTUNE = 1_000_000;

  /** Each instance numbers its trades from a multiple of this. */
  static final long TRADES_PER_INSTANCE = 1_000_000;

  private static final int LOTS = 12;

  record Purse(long gold) {}

  record Deal(long number) {}

  record Lot(long seller, double price, Instant endsAt) {}

  record Hero(long experience) {}

  static final Topic<Deal> DEALS = new Topic<>("deals", Codecs.json(Deal.class));

  static final Codec<Hero> HEROES =
      Codecs.versioned(
          Codecs.json(Hero.class),
          Migration.json(
              1,
              hero -> rename(hero, "xp", "experience"),
              hero -> rename(hero, "experience", "xp")));

  static final Command<Long, Deal, Void> NOTIFY =
      new Command<>(
          "notify",
          1,
          Codecs.json(Deal.class),
          Codecs.none(),
          (letters, deal) -> {
            letters.set(Objects.requireNonNullElse(letters.get(), 0L) + 1);
            return null;
          });

  /** Moves one coin, tells the payee by a timer, and returns what the payer has left. */
  static final Transfer<Purse, Purse, Deal, Purse> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.json(Deal.class),
          Codecs.json(Purse.class),
          (from, to, deal) -> {
            from.set(new Purse(from.get().gold() - 1));
            to.set(new Purse(to.get().gold() + 1));
            from.emit(DEALS, deal);
            from.send("letters", Realm.account(Realm.payee(deal.number())), NOTIFY, deal);
            return from.get();
          });

  final Leasehold member;
  final Table<Purse> purses;
  final Table<Long> letters;
  final Table<Hero> heroes;
  private final Table<Lot> lots;
  private final Instant began;

  /** With a database's URL, the member connects to that itself. */
  Town(String coordinators, Instant began, List<String> database) {
    Duration patience = Duration.ofSeconds(40);
    var builder = Leasehold.builder().coordinators(coordinators).register(PAY, NOTIFY);
    database.forEach(url -> builder.store(PostgresStore.at(url)));
    this.member = builder.startTimeout(patience).timeout(patience).start();
    this.began = began;
    purses = member.table("purses", Codecs.json(Purse.class));
    letters = member.table("letters", Codecs.int64());
    heroes = member.table("heroes", HEROES);
    lots = member.table("lots", Codecs.json(Lot.class));
  }

  private static void rename(ObjectNode value, String from, String to) {
    value.set(to, value.remove(from));
  }

  /**
   * Takes the coordinators, the ids' time, the instance's number and perhaps a database's URL. It
   * plays until its input ends.
   */
  public static void main(String[] args) throws IOException, InterruptedException {
    List<String> database = List.of(args).subList(3, args.length);
    try (Town town = new Town(args[0], Instant.parse(args[1]), database)) {
      town.play(Long.parseLong(args[2]));
    }
  }

  private void play(long instance) throws IOException, InterruptedException {
    purses.history().keepFor(Duration.ofDays(1));
    lots.changes().keepFor(Duration.ofDays(1));
    member.events(DEALS).keepFor(Duration.ofDays(1));
    for (int i = 0; i < Realm.ACCOUNTS; i++) {
      purses.putIfAbsent(Realm.account(i), new Purse(FORTUNE));
    }
    Index<Lot> byPrice = lots.index("seller", "price").create();
    Index<Lot> byEnd = lots.index("seller", "endsAt").create();
    AtomicBoolean goOn = new AtomicBoolean(true);
    try (Ranking board = lots.ranking("price");
        var unused =
            member
                .events(DEALS)
                .consume(
                    "billing", all -> all.forEach(one -> say("billed", one.value().number())))) {
      Map<String, Lot> own = new HashMap<>();
      Random random = new Random(instance);
      List<Thread> players =
          List.of(
              repeat(goOn, round -> trade(instance * TRADES_PER_INSTANCE + round)),
              repeat(goOn, round -> train("hero-" + instance, round)),
              repeat(
                  goOn,
                  round -> {
                    offer(own, instance + "-" + round % LOTS, instance, random);
                    expect(sorted(own, Comparator.comparing(Lot::price)), keys(byPrice, instance));
                    expect(sorted(own, Comparator.comparing(Lot::endsAt)), keys(byEnd, instance));
                    expect(sorted(own, Comparator.comparing(Lot::price)), ranked(own, board));
                    say("searched", round);
                  }));
      System.in.readAllBytes();
      goOn.set(false);
      for (Thread player : players) {
        player.join();
      }
    }
  }

  private static Thread repeat(AtomicBoolean goOn, LongConsumer step) {
    Thread thread =
        new Thread(
            () -> {
              try {
                for (long round = 0; goOn.get(); round++) {
                  step.accept(round);
                  Thread.sleep(40);
                }
              } catch (InterruptedException | RuntimeException e) {
                System.out.println("FAILED " + e);
              }
            });
    thread.start();
    return thread;
  }

  private static void say(String what, Object details) {
    System.out.println(what + " " + details + ".");
  }

  private static void expect(Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new IllegalStateException("expected " + expected + ", but got " + actual);
    }
  }

  /** The retry meets whichever release owns the payer. */
  private void trade(long number) {
    long left = pay(number);
    expect(left, pay(number));
    say("paid", number + " " + left);
  }

  long pay(long number) {
    return member
        .transact(
            PAY,
            purses.key(Realm.account(Realm.payer(number))),
            purses.key(Realm.account(Realm.payee(number))),
            new Deal(number),
            RequestId.of("deal-" + number, began))
        .gold();
  }

  private void train(String key, long round) {
    heroes.put(key, new Hero(round));
    expect(new Hero(round), heroes.get(key));
    heroes.update("guild", hero -> new Hero(hero == null ? 1 : hero.experience() + 1));
    say("trained", round);
  }

  private void offer(Map<String, Lot> own, String key, long seller, Random random) {
    Instant endsAt = began.plusNanos(random.nextLong(Duration.ofDays(9).toNanos()));
    own.put(key, new Lot(seller, random.nextDouble(1000), endsAt));
    lots.put(key, own.get(key));
  }

  private static List<String> sorted(Map<String, Lot> own, Comparator<Lot> order) {
    return own.keySet().stream().sorted(Comparator.comparing(own::get, order)).toList();
  }

  private static List<String> keys(Index<Lot> index, long seller) {
    return index.where(seller).keys(null, 100).items();
  }

  /** Returns the keys from the lowest price up, by one reading of the whole board. */
  private static List<String> ranked(Map<String, Lot> own, Ranking board) {
    board.catchUp().join();
    List<String> keys = new ArrayList<>();
    board.top(1000).forEach(place -> keys.add(0, place.key()));
    keys.retainAll(own.keySet());
    return keys;
  }

  @Override
  public void close() {
    member.close();
  }
}
