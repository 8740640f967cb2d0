// An old build reads a purse without its gems, and copies its gold into a table of another class. A
// new build then removes the purse, and the gems are gone. With "control", the new build makes the
// copy.
//
// Promise: P8, whose known limits except it. The library cannot follow numbers through a program.
public class FieldIsLostThroughAnotherType {
  static final String GAME =
      """
      public class Game {
        record Purse(long gold«, long gems») {}
        record Deposit(long gold«, long gems») {}

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Purse> purses = member.table("purse", Codecs.json(Purse.class));
          Table<Deposit> bank = member.table("bank", Codecs.json(Deposit.class));
          Edition.serve(member, words -> {
            Purse purse = purses.get("ada");
            switch (words[0]) {
              case "fill" -> purses.put("ada", new Purse(1«, 500»));
              case "deposit" -> bank.put("ada", new Deposit(purse.gold()«, purse.gems()»));
              default -> purses.delete("ada");
            }
            return bank.get("ada");
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var next = new Edition(GAME.replaceAll("[«»]", "")).start("new");
          next.result("fill");
          var old = new Edition(GAME.replaceAll("«.*?»", "")).start("old");
          (control ? next : old).result("deposit");
          String left = next.result("remove");
          return Edition.verdict(!left.contains("gems=500"), "500 gems", left);
        });
  }
}
