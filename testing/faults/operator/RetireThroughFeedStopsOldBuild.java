import java.time.*;
import java.util.*;

/**
 * A service keeps the changes of its players, and consumes them. Its build that added "fame" is
 * rolled back as docs/schemas.md says: an old instance starts, the field is retired until no key
 * has it, and the new build stops. The writes of `--retire` are changes too, and their before() has
 * the field. The old build's consumer reads them just after the retirement, and from then on that
 * process refuses every put and update of every player, although no value has the field. With the
 * argument "history" there is no consumer, and one look at a player's history does the same.
 *
 * <p>Promise: "To have no call of the old build fail, give the field up first", and a read in part
 * ends when the field is retired (docs/schemas.md).
 *
 * <p>Cause: PastState.value and FeedItems decode as a live read does, and TableSchema.learnRetired
 * lifts only the reads that came before a retirement. Feeds and history keep the field for days.
 *
 * <p>The control has no consumer, and reads no history.
 */
public class RetireThroughFeedStopsOldBuild {
  public static void main(String[] args) {
    Site.run(
        args,
        () -> {
          boolean history = List.of(args).contains("history");
          boolean consumes = !Site.control && !history;
          Site site = new Site().up(7400, 1, 1);
          site.must(history ? "keep-history" : "keep-changes", "player", "3d");
          GameBuild first = new GameBuild(site, "old");
          first.must("put ada 100");
          first.close();

          GameBuild fresh = new GameBuild(site, "new");
          if (consumes) fresh.must("consume");
          Site.need(Site.within(20, () -> fresh.call("put ada 200").equals("ok")), "fame is set");
          for (int i = 0; i < 100; i++) fresh.must("put player-" + i + " 50");
          Instant then = Instant.now();
          Site.need(
              !consumes || Site.within(20, () -> fresh.must("changes").equals("102")),
              "the consumer keeps up");
          Rig.sleep(2000);

          GameBuild old = new GameBuild(site, "old");
          if (consumes) old.must("consume");
          Rig.sleep(3000);
          old.must("put bo 1");
          Site.say(site.must("schema", "player", "--retire", "$.fame", "--save", "fame.jsonl"));
          String left = site.must("schema", "player", "--retire", "$.fame", "--dry-run");
          Site.need(left.contains(" 0 keys"), left);
          Site.say(left);
          fresh.close();

          if (history) Site.say("the old build reads " + old.must("at ada " + then));
          Rig.sleep(5000);
          List<String> refusals = new ArrayList<>();
          for (int i = 0; i < 20; i++) {
            String result = old.call((i % 2 == 0 ? "put" : "update") + " other-" + i + " 5");
            if (result.contains("CodecException")) refusals.add(result);
            else if (result.startsWith("!dev.leasehold.UpdateFailed")) refusals.add(result);
            else Site.need(!result.startsWith("!"), result);
          }
          refusals.stream().limit(1).forEach(Site::say);
          return new Site.Verdict(
              !refusals.isEmpty(),
              "no refusal of the old build's 20 writes after the retirement",
              refusals.size() + " refusals");
        });
  }
}
