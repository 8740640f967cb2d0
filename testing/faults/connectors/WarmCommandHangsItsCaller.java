import dev.leasehold.*;
import java.time.*;
import java.util.*;
import java.util.concurrent.*;

/**
 * A command has a bug: for one argument it never returns. Once it has run 200 times in a member, a
 * call with that argument never times out. A blocking apply hangs, async().apply() never returns
 * its future, which stops the game's loop, and an HTTP request gets no answer. The member says that
 * it is live. It tests "If a function never returns, its call times out" (guide.md) and "its call
 * ends at its timeout" (Procedure). In the control the command has run only 20 times, and each call
 * ends in 3 s.
 */
public class WarmCommandHangsItsCaller {
  static final Command<Long, Long, Long> ROLL =
      new Command<>(
          "roll",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, sides) -> {
            if (sides < 0) new Semaphore(0).acquireUninterruptibly();
            cell.set(sides);
            return sides;
          });

  public static void main(String[] args) throws Exception {
    if (args.length > 0 && args[0].equals("serve")) {
      Leasehold member = Leasehold.builder().coordinators(args[1]).register(ROLL).start();
      member.table("dice", Codecs.int64()).prefer("web");
      Served.listen(member, args[2]);
      Thread.sleep(Long.MAX_VALUE);
    }
    Served.run(() -> check(List.of(args).contains("control") ? 20 : 300));
  }

  static void check(int runs) throws Exception {
    Rig rig = new Rig(1, 1, 200).up();
    Map<String, Future<String>> calls = new LinkedHashMap<>();
    ExecutorService threads = Executors.newCachedThreadPool();
    List<Leasehold> members = new ArrayList<>();

    Served served = new Served(rig, WarmCommandHangsItsCaller.class, 7480, "-Xmx512m");
    String token = Served.token(rig, "shop run:roll:dice");
    String body = Served.json("{'keys':[{'table':'dice','key':'web'}],'argument':'%d'}");
    for (int i = 0; i < runs; i++)
      Served.need(
          served.call(token, "POST", "procedures/roll/1", body.formatted(6)).status() == 200,
          "a roll over HTTP");

    for (String key : List.of("apply", "async().apply")) {
      Leasehold member = rig.member(ROLL);
      members.add(member);
      Table<Long> dice = member.table("dice", Codecs.int64());
      dice.prefer(key);
      for (int i = 0; i < runs; i++) dice.apply(key, ROLL, 6L);
      Rig.sleep(300);
      calls.put(
          key,
          threads.submit(
              () -> {
                try {
                  return ""
                      + (key.equals("apply")
                          ? dice.apply(key, ROLL, -1L)
                          : dice.async().apply(key, ROLL, -1L));
                } catch (LeaseholdException e) {
                  return Rig.why(e);
                }
              }));
    }
    calls.put(
        "HTTP",
        threads.submit(
            () -> "" + served.call(token, "POST", "procedures/roll/1", body.formatted(-1))));

    Rig.sleep(15_000);
    boolean hung = false;
    for (var call : calls.entrySet()) {
      hung |= !call.getValue().isDone();
      Rig.say(
          call.getKey()
              + (call.getValue().isDone()
                  ? " returned: " + call.getValue().get()
                  : " has not returned after 15 s, under a timeout of 3 s"));
    }
    members.forEach(each -> Rig.say("live " + each.isLive() + ", problems " + each.problems()));
    Served.verdict(hung, "a call of a command that hangs never ends");
  }
}
