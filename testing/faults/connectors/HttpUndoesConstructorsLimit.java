import com.fasterxml.jackson.annotation.*;
import dev.leasehold.*;
import java.util.*;

/**
 * A command's argument is a class whose constructor caps a reward at 100, so no Java caller can
 * pass more. An HTTP client sends 1,000,000. The constructor runs, the codec then puts the client's
 * number back into the final field, and the command pays it. A PUT does the same past a setter that
 * keeps gold from being negative. It tests "A value or an argument passes the same checks as in
 * Java, and your constructors run on it" (http.md). The control has records with that code, and
 * gets 400.
 */
public class HttpUndoesConstructorsLimit {
  public static final class Reward {
    private final long gold;

    @JsonCreator
    public Reward(@JsonProperty("gold") long gold) {
      this.gold = Math.min(gold, 100);
    }

    public long getGold() {
      return gold;
    }
  }

  public static final class Purse {
    private long gold;

    public long getGold() {
      return gold;
    }

    public void setGold(long gold) {
      this.gold = Math.max(0, gold);
    }
  }

  record RewardRecord(long gold) {
    RewardRecord {
      gold = Math.min(gold, 100);
    }
  }

  record PurseRecord(long gold) {
    PurseRecord {
      gold = Math.max(0, gold);
    }
  }

  static <A> Command<Long, A, Long> grant(
      Class<A> type, java.util.function.ToLongFunction<A> gold) {
    return new Command<>(
        "grant",
        1,
        Codecs.json(type),
        Codecs.int64(),
        (cell, reward) -> {
          cell.set((cell.get() == null ? 0 : cell.get()) + gold.applyAsLong(reward));
          return cell.get();
        });
  }

  public static void main(String[] args) throws Exception {
    boolean control = List.of(args).contains("control");
    if (args.length > 0 && args[0].equals("serve")) {
      Leasehold member =
          Leasehold.builder()
              .coordinators(args[1])
              .register(
                  control
                      ? grant(RewardRecord.class, RewardRecord::gold)
                      : grant(Reward.class, Reward::getGold))
              .start();
      member.table("gold", Codecs.int64());
      if (control) member.table("purse", Codecs.json(PurseRecord.class));
      else member.table("purse", Codecs.json(Purse.class));
      Served.listen(member, args[2]);
      Thread.sleep(Long.MAX_VALUE);
    }
    Served.run(() -> check(control));
  }

  static void check(boolean control) throws Exception {
    Rig rig = new Rig(1, 1, 200).up();
    Served served =
        new Served(
            rig, HttpUndoesConstructorsLimit.class, 7480, "-Xmx512m", control ? "control" : "-");
    String token = Served.token(rig, "quests run:grant:gold read:gold read:purse write:purse");
    String body = Served.json("{'keys':[{'table':'gold','key':'ada'}],'argument':{'gold':'%d'}}");
    Served.need(
        served.call(token, "POST", "procedures/grant/1", body.formatted(50)).status() == 200,
        "a reward of 50 is paid");
    Rig.say(
        "a reward of 1,000,000: "
            + served.call(token, "POST", "procedures/grant/1", body.formatted(1_000_000)));
    Rig.say(
        "a purse of -5: " + served.call(token, "PUT", "tables/purse/keys/bo", "{\"gold\":\"-5\"}"));

    Leasehold reader = rig.member();
    long gold = reader.table("gold", Codecs.int64()).get("ada");
    Purse purse = control ? null : reader.table("purse", Codecs.json(Purse.class)).get("bo");
    String shown = served.call(token, "GET", "tables/purse/keys/bo", null).body();
    Rig.say(
        "Ada has "
            + gold
            + " gold, and Java reads Bo's purse as "
            + (purse == null ? null : purse.getGold()));
    Served.verdict(
        gold > 150 || shown.contains("-5"), "HTTP made objects that their classes cannot make");
  }
}
