import dev.leasehold.*;
import java.util.*;

/**
 * A canary declares a version in which a lot's code is a number and no longer a text. It opens the
 * index on code, and is rolled back before any migrate, as migrations.md allows. From then on the
 * query command answers by the canary's type: it misses the lot "A7", which the game's own query
 * finds. That works on 0.12.0. It tests P14. The control has no canary.
 */
public class CanaryMisleadsQueryCommand {
  record OldLot(String code) {}

  record Lot(long code) {}

  public static void main(String[] args) {
    Site.main(
        args,
        control -> {
          Site site = new Site(1);
          Table<OldLot> lots = site.member().table("lot", Codecs.json(OldLot.class));
          lots.put("first", new OldLot("12"));
          lots.index("code").create();
          Migration toNumber =
              Migration.json(
                  1,
                  lot -> lot.put("code", lot.get("code").asLong()),
                  lot -> lot.put("code", lot.get("code").asText()));
          if (!control) {
            try (Leasehold canary = site.member()) {
              canary
                  .table("lot", Codecs.versioned(Codecs.json(Lot.class), toNumber))
                  .index("code")
                  .create();
            }
          }
          lots.put("second", new OldLot("A7"));
          Index<OldLot> restarted =
              site.member().table("lot", Codecs.json(OldLot.class)).index("code").create();

          List<String> found = restarted.keys(null, 9).items();
          Site.expect(found.equals(List.of("first", "second")), "the game finds both");
          String printed = site.cli("query", "lot", "--by", "code").replace('\n', ' ');
          Rig.say("the game finds " + found + ", and the command prints " + printed);
          Rig.say(site.cli("index", "lot", "--verify", "code").replace('\n', ' '));
          return !printed.contains("second");
        });
  }
}
