// A bank pays "player-Aa". Another process pays "player-BB" under the same id, hears "paid", and
// has
// paid nothing. The two names have the same hashCode, and the argument has a @JsonValue. With
// "control", the second payee is "player-Bb", and the id is called reused.
//
// Promise: the assumption on ids, and docs/retries.md: another request under a used id is told so.
// Cause: Arguments.callDigest takes String.hashCode of each key, and inSameForm then calls the
// request a retry because its argument's state is the same.
public class PayeeWithSameHashPassesAsRetry {
  static final String GAME =
      """
      public class Game {
        record Price(long cents) {
          @JsonValue String text() { return cents + "c"; }
          @JsonCreator static Price of(String text) {
            return new Price(Long.parseLong(text.replace("c", "")));
          }
        }
        record Payment(Price price) {}

        static final Transfer<Long, Long, Payment, String> PAY =
            new Transfer<>("pay", 1, Codecs.json(Payment.class), Codecs.string(), (from, to, p) -> {
              from.set(from.get() - p.price().cents());
              to.set(p.price().cents());
              return "paid";
            });

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(PAY);
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.putIfAbsent("bank", 100L);
          Edition.serve(member, words -> words[0].equals("get")
              ? gold.get(words[1])
              : member.transact(PAY, gold.key("bank"), gold.key(words[1]),
                  new Payment(new Price(5)), RequestId.of("prize-1", Instant.parse(words[2]))));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build = new Edition(GAME);
          var time = java.time.Instant.now();
          build.start("one").require("pay player-Aa " + time, "paid");
          var two = build.start("two");
          String payee = control ? "player-Bb" : "player-BB";
          String heard = two.ask("pay " + payee + " " + time).split(":")[0];
          String has = two.result("get " + payee);
          return Edition.verdict(
              heard.matches("AlreadyAppliedException|ok .*") && !has.equals("5"),
              "RequestIdReusedException",
              heard + ", and the payee has " + has);
        });
  }
}
