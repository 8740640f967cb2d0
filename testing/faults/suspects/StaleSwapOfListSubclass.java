// A bag extends ArrayList, and stores its gold from a transient field, through a getter and a
// setter. One process deposits 400 gold. Another's compareAndSet from the value before that
// succeeds, and the deposit is gone. Likewise a put of other gold under a used id returns normally
// and is not stored. With "control" the bag holds its list, and has the same transient field.
// With "serial" the codec is Java's serialization and the bag has a writeObject.
//
// Promise: P2 and P1; changelog: "Another request no longer passes for a retry by an added or
// transient field".
// Cause: only objects of Structure.Kind.OBJECT get their excused fields compared. A collection's
// subclass with only transient fields has no compared ones, so Comparison, ExcusedState,
// Digest.ofState and ArgumentState.hidesField all see just its elements.
import java.util.*;

public class StaleSwapOfListSubclass {
  static final String GAME =
      """
      import java.io.*;
      public class Game {
        @JsonFormat(shape = JsonFormat.Shape.OBJECT)
        @JsonIgnoreProperties({"empty", "first", "last"})
        static class Bag PARENT implements Serializable {
          transient long gold;
          LIST
          public long getGold() { return gold; }
          public void setGold(long gold) { this.gold = gold; }
          public List<String> getItems() { return new ArrayList<>(items()); }
          public void setItems(List<String> all) { items().addAll(all); }
          private void writeObject(ObjectOutputStream out) throws IOException { out.defaultWriteObject(); out.writeLong(gold); }
          private void readObject(ObjectInputStream in) throws Exception { in.defaultReadObject(); gold = in.readLong(); }
        }
        static class Serial implements Codec<Bag> {
          public byte[] encode(Bag bag) {
            var bytes = new ByteArrayOutputStream();
            try (var out = new ObjectOutputStream(bytes)) { out.writeObject(bag); }
            catch (IOException e) { throw new UncheckedIOException(e); }
            return bytes.toByteArray();
          }
          public Bag decode(byte[] bytes) {
            try { return (Bag) new ObjectInputStream(new ByteArrayInputStream(bytes)).readObject(); }
            catch (Exception e) { throw new IllegalStateException(e); }
          }

          public String kind() {
            return "own";
          }
        }
        static Bag bag(long gold) { Bag bag = new Bag(); bag.gold = gold; bag.items().add("sword"); return bag; }
        static Bag seen;

        public static void main(String[] args) throws Exception {
          Leasehold member = Edition.join();
          Table<Bag> bags = member.table("bag", CODEC);
          RequestId id = RequestId.of("order-1", Instant.now());
          Edition.serve(member, words -> {
            switch (words[0]) {
              case "put" -> bags.put(words[1], bag(Long.parseLong(words[2])));
              case "order" -> bags.put(words[1], bag(Long.parseLong(words[2])), id);
              case "spend" -> { return bags.compareAndSet(words[1], seen, bag(seen.gold - 10)); }
            }
            seen = bags.get(words[1]);
            return seen.gold;
          });
        }
      }
      """;

  public static void main(String[] args) {
    Edition.check(
        args,
        (rig, control) -> {
          Edition build =
              new Edition(
                  GAME.replace("PARENT", control ? "" : "extends ArrayList<String>")
                      .replace(
                          "LIST",
                          control
                              ? "private final List<String> list = new ArrayList<>(); List<String> items() { return list; }"
                              : "List<String> items() { return this; }")
                      .replace(
                          "CODEC",
                          List.of(args).contains("serial")
                              ? "new Serial()"
                              : "Codecs.json(Bag.class)"));
          var one = build.start("one");
          var two = build.start("two");
          one.require("put ada 100", "100");
          two.require("put ada 500", "500");
          one.ask("spend ada");
          String gold = two.result("get ada");
          one.require("order bo 1", "1");
          String other = one.ask("order bo 2");
          return Edition.verdict(
              !gold.equals("500") || other.startsWith("ok"),
              "500 gold, and a refused id",
              gold + ", " + other);
        });
  }
}
