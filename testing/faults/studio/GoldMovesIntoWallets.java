import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.*;
import java.io.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;
import java.util.stream.*;

/**
 * Follows docs/migrations.md with real processes: a rolling deploy, a migration, its rollback, and
 * a deploy of the old build. Three game processes trade and set timers all the while, the table
 * keeps history, and a consumer follows its changes. During each migration a game process, the
 * shard's leader and the command are killed. The gold must be exact, and no call may meet a codec's
 * failure.
 *
 * <p>Its arguments are the number of players and each game process's calls a second. With "all" as
 * a third, it first times both directions without faults, and at the end it times clear. With
 * "times" it leaves the faults out.
 */
class GoldMovesIntoWallets {
  static final long START_GOLD = 1000;

  record OldPlayer(String name, long gold) {}

  record Wallet(long gold, long gems) {}

  record Player(String name, Wallet wallet) {}

  static void up(ObjectNode player) {
    player.putObject("wallet").put("gems", 0).set("gold", player.remove("gold"));
  }

  static void down(ObjectNode player) {
    player.set("gold", player.remove("wallet").get("gold"));
  }

  static final Build<OldPlayer> OLD =
      new Build<>(Codecs.json(OldPlayer.class), OldPlayer::gold, OldPlayer::new);
  static final Build<Player> NEW =
      new Build<>(
          Codecs.versioned(
              Codecs.json(Player.class),
              Migration.json(1, GoldMovesIntoWallets::up, GoldMovesIntoWallets::down)),
          player -> player.wallet().gold(),
          (name, gold) -> new Player(name, new Wallet(gold, 0)));

  /** The game's rules for one class of player. A timer's argument is of that class too. */
  static class Build<P> {
    final Codec<P> codec;
    final ToLongFunction<P> gold;
    final BiFunction<String, Long, P> make;
    final Command<P, P, Void> refund;
    final Command<P, Long, Void> pawn;
    final Transfer<P, P, Long, Void> pay;

    Build(Codec<P> codec, ToLongFunction<P> gold, BiFunction<String, Long, P> make) {
      this.codec = codec;
      this.gold = gold;
      this.make = make;
      refund =
          new Command<>(
              "refund", 1, codec, Codecs.none(), (cell, held) -> add(cell, gold.applyAsLong(held)));
      pawn =
          new Command<>(
              "pawn",
              1,
              Codecs.int64(),
              Codecs.none(),
              (cell, ticket) -> {
                // Half of the timers outlast the run.
                Duration time = Duration.ofSeconds(ticket % 2 == 0 ? 2 : 100_000);
                cell.schedule("t" + ticket, cell.now().plus(time), refund, make.apply("held", 7L));
                return add(cell, -7);
              });
      pay =
          new Transfer<>(
              "pay",
              1,
              Codecs.int64(),
              Codecs.none(),
              (from, to, amount) -> {
                add(from, -amount);
                return add(to, amount);
              });
    }

    Void add(Cell<P> cell, long more) {
      cell.set(make.apply(cell.key(), gold.applyAsLong(cell.get()) + more));
      return null;
    }

    /** Plays until its input ends. */
    void play(String coordinators, int players, int rate) throws Exception {
      Leasehold member =
          Leasehold.builder().coordinators(coordinators).register(refund, pawn, pay).start();
      Table<P> table = member.table("player", codec);
      var tally = new AtomicReference<>(new Rig.Tally());
      var clock = Executors.newSingleThreadScheduledExecutor();
      clock.scheduleAtFixedRate(
          () -> {
            for (int i = 0; i < Math.max(1, rate / 100); i++) {
              long start = System.nanoTime();
              call(member, table, players)
                  .whenComplete(
                      (result, e) -> {
                        tally.get().add(e, System.nanoTime() - start);
                        String why = e == null ? "NotApplied" : Rig.why(e);
                        if (!why.startsWith("NotApplied") && !why.startsWith("OutcomeUnknown"))
                          System.out.println("FAILED " + e);
                      });
            }
          },
          0,
          10,
          TimeUnit.MILLISECONDS);
      System.out.println("ready");
      while (System.in.read() >= 0) System.out.println("calls " + tally.getAndSet(new Rig.Tally()));
      clock.shutdown();
      member.close();
    }

    CompletableFuture<?> call(Leasehold member, Table<P> table, int players) {
      var random = ThreadLocalRandom.current();
      int one = (int) (Math.pow(random.nextDouble(), 4) * players);
      int other = (one + 1 + random.nextInt(players - 1)) % players;
      int kind = random.nextInt(100);
      return kind < 2
          ? table.async().apply("p" + one, pawn, random.nextLong(Long.MAX_VALUE))
          : kind < 40
              ? member.transactAsync(pay, table.key("p" + one), table.key("p" + other), 3L)
              : table.async().get("p" + one);
    }
  }

  static class Game {
    public static void main(String[] a) throws Exception {
      (a[0].equals("old") ? OLD : NEW).play(a[1], Integer.parseInt(a[2]), Integer.parseInt(a[3]));
      System.exit(0);
    }
  }

  static final Queue<String> wrong = new ConcurrentLinkedQueue<>();
  static final Process[] games = new Process[3];
  static final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  static Rig rig;
  static int players;
  static String rate;

  public static void main(String[] args) throws Exception {
    players = args.length > 0 ? Integer.parseInt(args[0]) : 30_000;
    rate = args.length > 1 ? args[1] : "200";
    rig = new Rig(1, 3, 380 + players / 2000).up();
    load();
    for (int i = 0; i < games.length; i++) start(i, "old");
    deploy("new");
    Leasehold reader = rig.member();
    Map<String, Feed.Change<Player>> last = new ConcurrentHashMap<>();
    Table<Player> table = reader.table("player", NEW.codec);
    table.changes().consume("audit", changes -> changes.forEach(each -> follow(each, last)));

    if (args.length > 2) {
      report("idle", () -> Rig.sleep(10_000));
      report("up", () -> migrate(1));
      report("down", () -> migrate(0));
    }
    if (args.length <= 2 || args[2].equals("all"))
      for (int version : new int[] {1, 0}) report("faults", () -> migrateAmidFaults(version));
    deploy("old");
    Rig.sleep(2000);
    for (int i = 0; i < games.length; i++) stop(i);

    audit(table, last);
    reader.close();
    if (args.length > 2) {
      long began = Rig.now();
      String said = rig.cli("clear", "player", "--yes");
      Rig.say("clear took " + (Rig.now() - began) + " ms: " + said.replaceAll("(?s).*\n", ""));
    }
    wrong.stream().limit(10).forEach(Rig::say);
    System.exit(wrong.isEmpty() ? 0 : 1);
  }

  static void load() {
    try (Leasehold member = rig.member()) {
      Table<OldPlayer> table = member.table("player", OLD.codec);
      table.putAll(
          IntStream.range(0, players)
              .mapToObj(i -> "p" + i)
              .collect(Collectors.toMap(key -> key, key -> new OldPlayer(key, START_GOLD))));
      table.withTimeout(Duration.ofSeconds(30)).history().keepFor(Duration.ofDays(1));
      table.withTimeout(Duration.ofSeconds(30)).changes().keepFor(Duration.ofDays(1));
    }
    Rig.say(players + " players");
  }

  /** Each change must begin with the gold that the one before left, and a conversion keep it. */
  static void follow(Feed.Change<Player> change, Map<String, Feed.Change<Player>> last) {
    Feed.Change<Player> earlier = last.get(change.key());
    if (earlier != null && earlier.order().compareTo(change.order()) >= 0) return;
    long before = change.before().orElseThrow().value().wallet().gold();
    if (before != (earlier == null ? START_GOLD : earlier.value().wallet().gold())
        || (change.procedure().equals("leasehold.migrate")
            && before != change.value().wallet().gold())) wrong.add("a wrong change: " + change);
    last.put(change.key(), change);
  }

  static Process java(String... words) throws IOException {
    List<String> line = new ArrayList<>(List.of(Rig.JAVA, "-Xmx2g", "-cp", Rig.CP));
    line.addAll(List.of(words));
    return new ProcessBuilder(line).redirectErrorStream(true).start();
  }

  static void start(int i, String build) throws Exception {
    Process game = java(Game.class.getName(), build, rig.coords, "" + players, rate);
    games[i] = game;
    CompletableFuture<Void> ready = new CompletableFuture<>();
    StringBuffer said = new StringBuffer();
    new Thread(
            () -> {
              try (var lines = game.inputReader()) {
                for (String line; (line = lines.readLine()) != null; said.append(line + "\n")) {
                  if (line.equals("ready")) ready.complete(null);
                  else if (line.startsWith("calls")) heard.add(line);
                  else if (line.startsWith("FAILED")) wrong.add(build + " build: " + line);
                }
              } catch (IOException killed) {
              }
              ready.completeExceptionally(new Error("the " + build + " build ended: " + said));
            })
        .start();
    ready.join();
  }

  static void stop(int i) throws Exception {
    games[i].getOutputStream().close();
    games[i].waitFor();
  }

  static void deploy(String build) throws Exception {
    for (int i = 0; i < games.length; i++) {
      stop(i);
      start(i, build);
      Rig.sleep(1000);
    }
    Rig.say("the " + build + " build runs");
  }

  interface Step {
    void run() throws Exception;
  }

  /** Prints how long a step took, and how one game process fared meanwhile. */
  static void report(String name, Step step) throws Exception {
    callsSoFar();
    long began = Rig.now();
    step.run();
    Rig.say(name + " took " + (Rig.now() - began) + " ms; " + callsSoFar());
  }

  static String callsSoFar() throws Exception {
    games[0].getOutputStream().write('\n');
    games[0].getOutputStream().flush();
    return heard.take();
  }

  static Process command(int version) throws IOException {
    return java(
        "dev.leasehold.server.Main",
        "migrate",
        "player",
        "--to=" + version,
        "--config=" + rig.dir + "/c.properties");
  }

  static void migrate(int version) throws Exception {
    finish(command(version), version);
  }

  static void finish(Process command, int version) throws Exception {
    String said = command.inputReader().lines().collect(Collectors.joining("\n"));
    if (System.getenv("VERBOSE") != null) System.out.println(said);
    if (command.waitFor() != 0 || said.split("no other version is left").length != 3)
      wrong.add("the migration to " + version + " did not finish: " + said);
  }

  static void awaitSwitch(Process command) throws IOException {
    for (String line = ""; line != null && !line.startsWith("Every member writes"); )
      line = command.inputReader().readLine();
  }

  static void migrateAmidFaults(int version) throws Exception {
    Process first = command(version);
    awaitSwitch(first);
    Rig.sleep(500);
    first.destroyForcibly().waitFor();
    Process second = command(version);
    awaitSwitch(second);
    int leader = 1;
    while (Rig.metric(leader, "leasehold_replica_leader") != 1) leader = leader % 3 + 1;
    games[1 + version].destroyForcibly().waitFor();
    rig.kill(leader);
    start(1 + version, "new");
    rig.start(leader);
    finish(second, version);
    if (!rig.ready(leader, 90)) throw new Error("the killed replica is not back");
  }

  /** The old build reads every value and timer, once the short timers have run. */
  static void audit(Table<Player> followed, Map<String, Feed.Change<Player>> last) {
    try (Leasehold member = rig.member(OLD.refund).withTimeout(Duration.ofSeconds(30))) {
      Table<OldPlayer> table = member.table("player", OLD.codec);
      Instant soon = Instant.now().plusSeconds(1000);
      List<Timers.Entry> timers;
      do {
        Rig.sleep(1000);
        timers = all(after -> member.timers().waiting(after, 10_000));
      } while (timers.stream().anyMatch(timer -> timer.time().isBefore(soon)));
      timers.addAll(all(after -> member.timers().failing(after, 10_000)));
      long held = timers.stream().mapToLong(each -> OLD.codec.decode(each.argument()).gold()).sum();
      List<Page.Item<OldPlayer>> values = all(after -> table.scan("", after, 10_000));
      long owned = values.stream().mapToLong(item -> item.value().gold()).sum();
      Rig.say(
          "%d gold in %d players, %d in %d timers"
              .formatted(owned, values.size(), held, timers.size()));
      if (owned + held != START_GOLD * players || held == 0) wrong.add("the gold is not exact");
      timers.stream()
          .filter(each -> each.failures() > 0 && each.problem().contains("version"))
          .forEach(each -> wrong.add("a timer fails: " + each.problem()));

      Predicate<Page.Item<OldPlayer>> isHeard =
          item ->
              last.containsKey(item.key())
                  && last.get(item.key()).value().wallet().gold() == item.value().gold();
      for (long end = Rig.now() + 60_000; !values.stream().allMatch(isHeard); Rig.sleep(500)) {
        if (Rig.now() > end) {
          wrong.add("the consumer has not heard of every player's gold");
          break;
        }
      }
      var writes = followed.history().list("p" + (players - 1), null, 1000).entries();
      if (writes.get(writes.size() - 1).before().value().wallet().gold() != START_GOLD)
        wrong.add("history does not lead back to the start");
    }
  }

  static <T> List<T> all(Function<String, Page<T>> pages) {
    List<T> items = new ArrayList<>();
    String after = null;
    do {
      Page<T> page = pages.apply(after);
      items.addAll(page.items());
      after = page.next();
    } while (after != null);
    return items;
  }
}
