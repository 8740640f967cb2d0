package game;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.RefusedException;
import dev.leasehold.Transfer;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/**
 * A request changes one player and one auction, both of which it names. A timer closes the auction.
 *
 * <p>It is tempting to have a bid's transaction repay the last leader too. But that player's name
 * would have to be read first, and a retry could find another leader. A request id belongs to the
 * keys of its call, so the retry would not get the first outcome. Instead the auction sends the
 * gold.
 */
@Configuration
class AuctionRules {
  record Lot(String seller, String item, int seconds) {}

  @Bean
  Transfer<Player, Auction, Lot, Void> offer() {
    Command<Auction, Void, Void> close = closeAuction();
    return new Transfer<>(
        "offer",
        1,
        Codecs.json(Lot.class),
        Codecs.none(),
        (seller, auction, lot) -> {
          if (auction.get() != null) {
            throw new RefusedException("there is an auction of that name already");
          }
          seller.set(Rules.existing(seller).lose(lot.item()));
          auction.set(
              Auction.of(seller.key(), lot.item(), auction.now().plusSeconds(lot.seconds())));
          auction.schedule("close", auction.get().closesAt(), close, null);
          return null;
        });
  }

  @Bean
  Transfer<Player, Auction, Long, Void> bid() {
    Command<Player, Long, Void> pay = pay();
    return new Transfer<>(
        "bid",
        1,
        Codecs.int64(),
        Codecs.none(),
        (bidder, auction, gold) -> {
          Auction before = existing(auction);
          auction.set(before.bid(bidder.key(), gold, auction.now()));
          bidder.set(Rules.existing(bidder).spend(gold));
          if (before.price() > 0) {
            auction.send("player", before.leader(), pay, before.price());
          }
          return null;
        });
  }

  @Bean
  Command<Auction, Void, Void> closeAuction() {
    Command<Player, Long, Void> pay = pay();
    Command<Player, String, Void> deliver = deliver();
    return new Command<>(
        "close",
        1,
        Codecs.none(),
        Codecs.none(),
        (auction, none) -> {
          Auction closed = existing(auction).close();
          auction.set(closed);
          auction.send("player", closed.seller(), pay, closed.price());
          auction.send("player", closed.leader(), deliver, closed.item());
          return null;
        });
  }

  @Bean
  Command<Player, Long, Void> pay() {
    return new Command<>(
        "pay",
        1,
        Codecs.int64(),
        Codecs.none(),
        (player, gold) -> {
          player.set(Rules.existing(player).earn(gold));
          return null;
        });
  }

  @Bean
  Command<Player, String, Void> deliver() {
    return new Command<>(
        "deliver",
        1,
        Codecs.string(),
        Codecs.none(),
        (player, item) -> {
          player.set(Rules.existing(player).gain(item));
          return null;
        });
  }

  private static Auction existing(Cell<Auction> auction) {
    if (auction.get() == null) {
      throw new RefusedException("no such auction");
    }
    return auction.get();
  }
}
