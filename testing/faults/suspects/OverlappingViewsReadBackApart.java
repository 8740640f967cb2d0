// A value holds two overlapping subLists of numbers, but not their list. They read back as two
// lists, so a change of one no longer shows in the other. With "control", it holds the list too,
// and
// the write is refused.
//
// Promise: P8. See journal/values/limits-of-deploys.md.
public class OverlappingViewsReadBackApart {
  static final String GAME =
      """
      public class Game {
        static class Belt { public List<Integer> left, right, all; }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Belt> belts = member.table("belt", Codecs.json(Belt.class));
          Edition.serve(member, words -> {
            List<Integer> slots = new ArrayList<>(List.of(1, 2, 3));
            Belt belt = new Belt();
            belt.left = slots.subList(0, 2);
            belt.right = slots.subList(1, 3);
            belt.all = words[0].equals("whole") ? slots : null;
            belts.put("ada", belt);
            Belt read = belts.get("ada");
            read.left.set(1, 9);
            return read.right.get(0);
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          String got = new Edition(GAME).start("game").ask(control ? "whole" : "parts");
          return Edition.verdict(got.equals("ok 2"), "9 or a refusal", got);
        });
  }
}
