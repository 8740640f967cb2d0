import dev.leasehold.*;
import dev.leasehold.testkit.EmbeddedCluster;
import java.util.*;
import java.util.concurrent.*;

/** Times commands with a JSON argument and result. See figures-0.10.0.md. */
public class PayloadCost {
  public record Plain(String item, int count, long price) {}

  public static class WithDefaults {
    public String item = "sword";
    public int count = 1;
    public long price;
    public List<String> tags = new ArrayList<>();
  }

  public static void main(String[] args) throws Exception {
    time(Plain.class, new Plain("sword", 1, 30));
    time(WithDefaults.class, new WithDefaults());
  }

  static <T> void time(Class<T> type, T order) throws Exception {
    Command<Long, T, T> buy =
        new Command<>("buy", 1, Codecs.json(type), Codecs.json(type), (gold, given) -> {
          gold.set(1L);
          return given;
        });
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      var gold = cluster.member(b -> b.register(buy)).table("gold", Codecs.int64()).async();
      long began = 0;
      for (int round = 0; round < 2000; round++) {
        began = round == 1000 ? System.nanoTime() : began;
        List<CompletableFuture<T>> calls = new ArrayList<>();
        for (int key = 0; key < 500; key++) calls.add(gold.apply("p" + key, buy, order));
        calls.forEach(CompletableFuture::join);
      }
      System.out.printf("%s %.2f us a call%n", type.getSimpleName(), (System.nanoTime() - began) / 5e8);
    }
  }
}
