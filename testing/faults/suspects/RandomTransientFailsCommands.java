// Each of a match's 200 monsters has a transient random phase, and the match holds a HashSet of
// objects. A command that only reads the match fails with "changed, but never set". Swaps still
// work.
//
// Promise: C8 and C11; docs/values.md: `transient` excuses a field.
// Cause: Noise takes a list's elements index by index, so a phase on which two decodings agree by
// chance counts as state. 0.9.1 passed over the field in all elements.
public class RandomTransientFailsCommands {
  static final String GAME =
      """
      public class Game {
        static class Monster {
          public int health;
          transient int phase = ThreadLocalRandom.current().nextInt(60);
        }

        static class Chest { public int gold; }

        static class Match {
          public List<Monster> monsters = new ArrayList<>();
          public HashSet<Chest> chests = new HashSet<>();
        }

        static final Command<Match, Void, Long> COUNT =
            new Command<>("count", 1, Codecs.none(), Codecs.int64(),
                (match, none) -> (long) match.get().monsters.size());

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(COUNT);
          Table<Match> matches = member.table("match", Codecs.json(Match.class));
          Match match = new Match();
          for (int i = 0; i < 200; i++) match.monsters.add(new Monster());
          for (int i = 0; i < 8; i++) {
            Chest chest = new Chest();
            chest.gold = i;
            match.chests.add(chest);
          }
          matches.put("m", match);
          Edition.serve(member, words -> {
            int counted = 0, swapped = 0;
            for (int i = 0; i < 20; i++) {
              try {
                matches.apply("m", COUNT, null);
                counted++;
              } catch (UpdateFailedException e) {
                if (counted == i) System.err.println(e.getMessage());
              }
              if (matches.compareAndSet("m", matches.get("m"), matches.get("m"))) swapped++;
            }
            return counted + " commands and " + swapped + " swaps";
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition game = new Edition(GAME);
          String expected = "20 commands and 20 swaps";
          String got = game.start("game").result("play");
          return Edition.verdict(!got.equals(expected), expected, got);
        });
  }
}
