package dev.leasehold.upgrade;

import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdBuilder;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import dev.leasehold.Topic;
import dev.leasehold.Transfer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** A game that stores something of every kind. It runs on the jars of any release from 0.9.0 on. */
final class Realm {
  static final int ACCOUNTS = 40;
  static final long FORTUNE = 1_000_000;
  static final int FIRST_TRADES = 400;
  static final int TRADES_AT_ONCE = 32;

  /** Together they fill enough of two shards' logs that each takes a snapshot. */
  static final int MAPS = 120;

  static final Duration HISTORY = Duration.ofDays(30);
  static final Duration CHANGES = Duration.ofDays(20);
  static final Duration EVENTS = Duration.ofDays(10);
  static final Topic<Long> TRADES = new Topic<>("trades", Codecs.int64());

  /** Moves one coin, and returns what the payer has left. */
  static final Transfer<Long, Long, Long, Long> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (from, to, number) -> {
            from.set(from.get() - 1);
            to.set(to.get() + 1);
            from.emit(TRADES, number);
            return from.get();
          });

  /** The release does not register it, so its timers are still there when this build starts. */
  static final Command<Long, Long, Void> MATURE =
      new Command<>(
          "mature",
          1,
          Codecs.int64(),
          Codecs.none(),
          (bond, interest) -> {
            bond.set(bond.get() + interest);
            return null;
          });

  static final Command<Long, Long, Void> INVEST =
      new Command<>(
          "invest",
          1,
          Codecs.int64(),
          Codecs.none(),
          (bond, sum) -> {
            if (bond.get() != null) {
              throw new RefusedException("once only");
            }
            bond.set(sum);
            bond.schedule("soon", bond.now(), MATURE, 7L);
            bond.schedule("late", bond.now().plus(Duration.ofDays(5)), MATURE, 9L);
            return null;
          });

  record Hero(String name, List<String> bag) {}

  final Leasehold member;
  final Table<Long> gold;
  final Table<Long> bonds;
  final Table<Hero> heroes;
  final Table<byte[]> maps;
  private final Instant began;

  Realm(Leasehold member, Instant began) {
    this.member = member;
    this.began = began;
    gold = member.table("gold", Codecs.int64());
    bonds = member.table("bonds", Codecs.int64());
    heroes = member.table("heroes", Codecs.json(Hero.class));
    maps = member.table("maps", Codecs.bytes());
  }

  static LeaseholdBuilder builder(String coordinator) {
    Duration patience = Duration.ofSeconds(60);
    return Leasehold.builder()
        .coordinators(coordinator)
        .startTimeout(patience)
        .timeout(patience)
        .register(PAY, INVEST);
  }

  /** Takes the coordinator, the ids' time, and "found" or "trade". */
  public static void main(String[] args) throws InterruptedException {
    try (Leasehold member = builder(args[0]).start()) {
      Realm realm = new Realm(member, Instant.parse(args[1]));
      if (args[2].equals("found")) {
        realm.found();
      } else {
        realm.trade(FIRST_TRADES, Long.MAX_VALUE);
      }
    }
  }

  private void found() throws InterruptedException {
    gold.history().keepFor(HISTORY);
    gold.changes().keepFor(CHANGES);
    member.events(TRADES).keepFor(EVENTS);
    for (int i = 0; i < ACCOUNTS; i++) {
      gold.put(account(i), FORTUNE);
      bonds.apply(account(i), INVEST, 100L);
    }
    try {
      bonds.apply(account(0), INVEST, 5L, id("refused"));
    } catch (RefusedException expected) {
      // Its receipt is what counts.
    }
    heroes.put("ada", new Hero("Ada", List.of("sword")));
    heroes.expiringAfter(Duration.ofDays(1)).put("guest", new Hero("Guest", List.of()));
    heroes.expiringAfter(Duration.ofMillis(1)).put("expired", new Hero("Expired", List.of()));
    heroes.put("deleted", new Hero("Deleted", List.of()));
    heroes.delete("deleted");
    heroes.put("erased", new Hero("Erased", List.of()));
    heroes.erase("erased");
    trade(0, FIRST_TRADES);
    consume(FIRST_TRADES);
    for (int i = 0; i < MAPS; i++) {
      maps.put(account(i), map(i, false));
    }
    // A small change to a large value is stored as a patch.
    for (int i = 0; i < MAPS; i += 2) {
      maps.put(account(i), map(i, true));
    }
  }

  /** Prints each trade's number and result once it has been acknowledged. */
  private void trade(long from, long until) throws InterruptedException {
    Semaphore room = new Semaphore(TRADES_AT_ONCE);
    for (long next = from; next < until; next++) {
      long number = next;
      room.acquire();
      System.out.println("began " + number);
      var unused =
          pay(number)
              .whenComplete(
                  (left, failure) -> {
                    System.out.println(
                        failure == null ? "paid " + number + " " + left + "." : failure);
                    room.release();
                  });
    }
    room.acquire(TRADES_AT_ONCE);
  }

  CompletableFuture<Long> pay(long number) {
    return member.transactAsync(
        PAY,
        gold.key(account(payer(number))),
        gold.key(account(payee(number))),
        number,
        id("trade-" + number));
  }

  /** Has the consumer go on from its cursors, until it has had that many different trades. */
  Set<Long> consume(long count) throws InterruptedException {
    Set<Long> got = ConcurrentHashMap.newKeySet();
    try (var unused =
        member.events(TRADES).consume("billing", all -> all.forEach(one -> got.add(one.value())))) {
      while (got.size() < count) {
        Thread.sleep(10);
      }
    }
    return got;
  }

  RequestId id(String name) {
    return RequestId.of(name, began);
  }

  static String account(int number) {
    return "a" + number;
  }

  static int payer(long trade) {
    return (int) (trade * trade % ACCOUNTS + trade / ACCOUNTS) % ACCOUNTS;
  }

  static int payee(long trade) {
    return (payer(trade) + 1 + (int) (trade % 13)) % ACCOUNTS;
  }

  static byte[] map(int number, boolean explored) {
    byte[] map = new byte[500_000];
    new Random(number).nextBytes(map);
    map[1000] = (byte) (explored ? 1 : 0);
    return map;
  }
}
