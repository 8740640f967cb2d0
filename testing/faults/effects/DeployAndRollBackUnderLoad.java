import dev.leasehold.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.*;

/**
 * Deploys a build that adds a rune to swords, uses the rune, and rolls back, all by docs/schemas.md
 * and under load. Each instance updates players, sends swords through timers and events, reads
 * history, and consumes events and changes. No call of an old instance in service may fail, and
 * every timer must run.
 */
public class DeployAndRollBackUnderLoad {
  static final int PLAYERS = 40;

  static <S, P> void play(
      String coordinators,
      Class<S> sword,
      Class<P> player,
      IntFunction<S> forge,
      Function<S, P> arm) {
    Codec<S> swords = Codecs.json(sword);
    Topic<S> sold = new Topic<>("sold", swords);
    Command<P, S, Void> deliver =
        new Command<>(
            "deliver",
            1,
            swords,
            Codecs.none(),
            (cell, given) -> {
              cell.set(arm.apply(given));
              return null;
            });
    Command<P, S, S> buy =
        new Command<>(
            "buy",
            1,
            swords,
            swords,
            (cell, given) -> {
              cell.set(arm.apply(given));
              cell.emit(sold, given);
              cell.schedule("" + cell.now(), cell.now().plusSeconds(6), deliver, given);
              cell.send("player", cell.key() + "-friend", deliver, given);
              return given;
            });
    Leasehold member =
        Leasehold.builder().coordinators(coordinators).register(deliver, buy).start();
    Table<P> players = member.table("player", Codecs.json(player));
    players.history().keepFor(Duration.ofDays(1));
    players.changes().keepFor(Duration.ofDays(1));
    member.events(sold).consume("billing", all -> all.forEach(Feed.Event::value));
    players.changes().consume("analytics", all -> all.forEach(c -> c.before().get().value()));

    AtomicInteger rune = new AtomicInteger();
    AtomicBoolean serving = new AtomicBoolean();
    AtomicLong rounds = new AtomicLong();
    Queue<String> failures = new ConcurrentLinkedQueue<>();
    Runnable round =
        () -> {
          String key = "p" + ThreadLocalRandom.current().nextInt(PLAYERS);
          try {
            if (!serving.get()) return;
            players.apply(key, buy, forge.apply(rune.get()));
            players.update(key, same -> same);
            players.put(key + "-copy", players.get(key));
            for (History.Entry<P> write : players.history().list(key, null, 50).entries()) {
              write.after().value();
              if (write.kind() == History.Kind.PROCEDURE) swords.decode(write.argument());
            }
            rounds.incrementAndGet();
          } catch (RuntimeException e) {
            failures.add(e.toString());
          }
        };
    ScheduledExecutorService threads = Executors.newScheduledThreadPool(4);
    for (int i = 0; i < 4; i++) threads.scheduleWithFixedDelay(round, 0, 20, TimeUnit.MILLISECONDS);
    Estate.serve(
        member,
        w -> {
          switch (w[0]) {
            case "serve" -> serving.set(true);
            case "rest" -> serving.set(false);
            case "rune" -> rune.set(Integer.parseInt(w[1]));
            case "timers" -> {
              return member.timers().waiting(null, 1).items().size()
                  + member.timers().failing(null, 1).items().size();
            }
            default -> {}
          }
          return failures.size() + " failed in " + rounds + " rounds: " + failures.peek();
        });
  }

  public static class Old {
    public record Sword(String name) {}

    public record Player(Sword sword) {}

    public static void main(String[] a) {
      play(a[0], Sword.class, Player.class, rune -> new Sword("sabre"), Player::new);
    }
  }

  public static class New {
    public record Sword(String name, int rune) {}

    public record Player(Sword sword) {}

    public static void main(String[] a) {
      play(a[0], Sword.class, Player.class, rune -> new Sword("sabre", rune), Player::new);
    }
  }

  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          e.up(new int[] {7400}, new int[] {7500}, new int[] {7600});
          var first = e.instance("first", Old.class);
          first.must("serve");
          ProcessBuilder build = Estate.java(New.class.getName(), e.coordinators);

          var next = e.new Instance("new", build).joined();
          next.must("serve");
          Rig.sleep(8000);
          String beside = first.must("rest");
          first.close();
          next.must("rune 9");
          Rig.sleep(8000);

          var old = e.instance("old", Old.class);
          String path = "$.sword.rune";
          Estate.need(
              e.cli("timers", "--json").text().contains("rune\\\":9"), "timers with a rune");
          do {
            e.retire("player", path);
          } while (!e.operate("schema", "player", "--retire", path, "--dry-run")
              .contains(" 0 keys"));
          old.must("serve");
          Rig.sleep(2000);
          next.must("rest");
          next.close();
          Rig.sleep(8000);
          String after = old.must("rest");
          boolean ran = Estate.within(60, () -> old.call("timers").equals("0"));
          return new Estate.Verdict(
              !ran || !(beside + "|" + after).matches("0 failed in [1-9].*\\|0 failed in [1-9].*"),
              "no failed call of the old build, and no timer left",
              "in the deploy %s; in the rollback %s; all timers ran: %s"
                  .formatted(beside, after, ran));
        });
  }
}
