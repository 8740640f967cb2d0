// A purchase of one sword is emitted, and the event leaves out its count, which is the default. A
// deploy changes that default, and the new build's consumer bills 10 swords. With "ordinal", the
// deploy
// adds a constant in front, and a dagger is billed. With "rename", it renames a field, and value()
// rightly throws. With "control", the build stays as it is. A table would refuse these builds.
//
// Promise: P12 and P8. The known limits say that a topic has no entry; the known issues lack it.
// Cause: FeedItems decodes an event with the consumer's own class, and no entry is compared.
public class EventReadsInNewSense {
  static final String GAME =
      """
      public class Game {
        PARCEL

        static final Topic<Parcel> PURCHASES = new Topic<>("purchases", Codecs.json(Parcel.class));
        static final Command<String, Void, String> BUY =
            new Command<>("buy", 1, Codecs.none(), Codecs.string(), (bag, none) -> {
              bag.set("sword");
              bag.emit(PURCHASES, Parcel.ofOneSword());
              return Parcel.ofOneSword().toString();
            });

        static String bill(Leasehold member) throws Exception {
          BlockingQueue<String> billed = new LinkedBlockingQueue<>();
          member.events(PURCHASES).consume("billing", events -> {
            try {
              billed.add(events.get(0).value().toString());
            } catch (CodecException e) {
              billed.add("a refusal");
            }
          });
          return Objects.requireNonNull(billed.poll(20, TimeUnit.SECONDS));
        }

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join(BUY);
          Table<String> bags = member.table("bag", Codecs.string());
          Edition.serve(
              member, words -> words[0].equals("buy") ? bags.apply("ada", BUY, null) : bill(member));
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          var old = new Edition(GAME.replace("PARCEL", Parcels.FIRST)).start("old");
          old.require("buy", "1 SWORD");
          old.stop();
          var next = new Edition(GAME.replace("PARCEL", Parcels.changed(args))).start("new");
          String billed = next.ask("bill");
          if (Edition.isRefusal(billed)) billed = "ok a refusal";
          Edition.need(billed.startsWith("ok "), "the event");
          return Edition.verdict(
              !billed.matches("ok (1 SWORD|a refusal)"),
              "1 SWORD or a refusal",
              billed.substring(3));
        });
  }
}
