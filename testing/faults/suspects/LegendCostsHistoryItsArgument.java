// A raid's loot, 37 KB of JSON, is shared out in a transaction on 40 players. That is 1.4 MiB by
// history's rule, well under its 4 MiB. Yet no player's history keeps the argument: it is
// TOO_LARGE.
//
// Promise: the Javadoc of History leaves an argument out only "if its size times the transaction's
// number
// of keys passes 4 MiB", and the Javadoc of dev.leasehold says a legend "counts only against a
// transaction's 16
// MiB".
// Cause: the recorded argument is measured with its legend. That has some 30 bytes for each field,
// in each element, that holds a default other than 0 (Meanings adds an UNSET fact for each).
public class LegendCostsHistoryItsArgument {
  static final String GAME =
      """
      public class Game {
        static class Drop {
          public int id;
          public int n = 1;
          public int lvl = 1;
        }
        record Loot(List<Drop> drops) {}

        static final Codec<Loot> LOOT = Codecs.json(Loot.class);
        static final Transaction<Loot, Void> SHARE =
            new Transaction<>("share", 1, LOOT, Codecs.none(), (cells, loot) -> {
              for (int i = 0; i < cells.size(); i++) cells.<String>at(i).set("paid");
              return null;
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(SHARE);
          Leasehold patient = member.withTimeout(Duration.ofSeconds(20));
          Table<String> bags = patient.table("bag", Codecs.string());
          bags.history().keepFor(Duration.ofDays(1));
          Edition.serve(member, words -> {
            Loot loot = new Loot(java.util.stream.Stream.generate(Drop::new).limit(1600).toList());
            List<TableKey<String>> raid = new ArrayList<>();
            for (int i = 0; i < 40; i++) raid.add(bags.key("p" + i));
            patient.transact(SHARE, raid, loot);
            return bags.history().list("p0", null, 1).entries().get(0).argumentStatus()
                + " for " + LOOT.encode(loot).length + " bytes";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String said = new Edition(GAME).start("game").result("share");
          return Edition.verdict(!said.startsWith("KEPT"), "KEPT", said);
        });
  }
}
