package game;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.RefusedException;
import dev.leasehold.Topic;
import dev.leasehold.Transfer;
import java.util.Map;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/** The economy's rules. Each runs at the owner of its keys, which may be another instance. */
@Configuration
class Rules {
  /** {@code item} names the one that this order makes. */
  record Order(String kind, String item) {}

  record Offer(String item, long price) {}

  record Guild(long gold) {}

  record Bought(String item, long price) {}

  static final Topic<Bought> PURCHASES = new Topic<>("purchases", Codecs.json(Bought.class));

  private static final Map<String, Long> PRICES = Map.of("potion", 5L, "shield", 20L, "sword", 30L);

  @Bean
  Command<Player, Order, Bought> buy() {
    return new Command<>(
        "buy",
        1,
        Codecs.json(Order.class),
        Codecs.json(Bought.class),
        (player, order) -> {
          require(order.kind() != null && order.item() != null, "kind and item are required");
          require(order.item().startsWith(order.kind() + ":"), "the item is of another kind");
          Long price = PRICES.get(order.kind());
          if (price == null) {
            throw new RefusedException("the shop has no " + order.kind());
          }
          player.set(existing(player).spend(price).gain(order.item()));
          Bought bought = new Bought(order.item(), price);
          player.emit(PURCHASES, bought);
          return bought;
        });
  }

  @Bean
  Transfer<Player, Guild, Long, Guild> deposit() {
    return new Transfer<>(
        "deposit",
        1,
        Codecs.int64(),
        Codecs.json(Guild.class),
        (player, guild, gold) -> {
          require(gold > 0, "gold must be positive");
          player.set(existing(player).spend(gold));
          guild.set(new Guild(gold + (guild.get() == null ? 0 : guild.get().gold())));
          return guild.get();
        });
  }

  @Bean
  Transfer<Player, Player, Offer, Bought> trade() {
    return new Transfer<>(
        "trade",
        1,
        Codecs.json(Offer.class),
        Codecs.json(Bought.class),
        (seller, buyer, offer) -> {
          require(offer.price() >= 0, "price must not be negative");
          seller.set(existing(seller).lose(offer.item()).earn(offer.price()));
          buyer.set(existing(buyer).spend(offer.price()).gain(offer.item()));
          return new Bought(offer.item(), offer.price());
        });
  }

  static Player existing(Cell<Player> player) {
    if (player.get() == null) {
      throw new RefusedException("no such player");
    }
    return player.get();
  }

  /** A client of leasehold-http passes no controller, so the rules check their own arguments. */
  private static void require(boolean condition, String rule) {
    if (!condition) {
      throw new RefusedException(rule);
    }
  }
}
