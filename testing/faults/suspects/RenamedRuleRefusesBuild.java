// A converter holds an unordered set of rules. A build that only renames one rule's class is
// refused at
// table(...), though every stored value reads the same. With "control", the name stays.
public class RenamedRuleRefusesBuild {
  static final String GAME =
      """
      public class Game {
        interface Rule { long factor(); }
        record NAME(long factor) implements Rule {}
        record Mint(long factor) implements Rule {}
        record Twice(Rule rule) implements Rule { public long factor() { return 2 * rule.factor(); } }

        static class Out extends StdConverter<Long, String> {
          final Set<Rule> rules;
          Out(Set<Rule> rules) { this.rules = rules; }

          public String convert(Long gold) {
            for (Rule rule : rules) gold *= rule.factor();
            return "" + gold;
          }
        }

        static class In extends StdConverter<String, Long> {
          final Set<Rule> rules;
          In(Set<Rule> rules) { this.rules = rules; }

          public Long convert(String text) {
            long gold = Long.parseLong(text);
            for (Rule rule : rules) gold /= rule.factor();
            return gold;
          }
        }

        record Purse(Long gold) {}

        public static void main(String[] args) throws Exception {
          Set<Rule> rules = Set.of(new NAME(10), new Mint(10), new Twice(new Mint(3)));
          ObjectMapper mapper = new ObjectMapper().registerModule(new SimpleModule()
              .addSerializer(Long.class, new StdDelegatingSerializer(new Out(rules)))
              .addDeserializer(Long.class, new StdDelegatingDeserializer<>(new In(rules))));
          Leasehold member = Edition.join();
          Edition.serve(member, words -> {
            Table<Purse> purses = member.table("purse", Codecs.json(mapper, Purse.class));
            if (words[0].equals("put")) purses.put("ada", new Purse(30L));
            return purses.get("ada").gold();
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          new Edition(GAME.replace("NAME", "Bonus")).start("old").require("put", "30");
          // The rules are ordered by digests of their classes' names, so only some names show it.
          String read =
              new Edition(GAME.replace("NAME", control ? "Bonus" : "Premium"))
                  .start("new")
                  .ask("get");
          return Edition.verdict(!read.equals("ok 30"), "ok 30", read);
        });
  }
}
