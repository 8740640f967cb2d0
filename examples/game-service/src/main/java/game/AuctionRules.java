package game;

import dev.leasehold.Cell;
import dev.leasehold.Codecs;
import dev.leasehold.RefusedException;
import dev.leasehold.Transfer;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Configuration;

/**
 * Each rule changes one player and one auction, both of which the request names.
 *
 * <p>It is tempting to have a bid repay the last leader too. But that player's name would have to
 * be read first, and a retry could find another leader. A request id belongs to the keys of its
 * call, so the retry would not get the first outcome. Instead the auction notes what it owes.
 */
@Configuration
class AuctionRules {
  record Lot(String seller, String item) {}

  record Bid(String bidder, long gold) {}

  @Bean
  Transfer<Player, Auction, Lot, Void> offer() {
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
          auction.set(Auction.of(lot.seller(), lot.item()));
          return null;
        });
  }

  @Bean
  Transfer<Player, Auction, Bid, Void> bid() {
    return new Transfer<>(
        "bid",
        1,
        Codecs.json(Bid.class),
        Codecs.none(),
        (bidder, auction, bid) -> {
          auction.set(existing(auction).bid(bid.bidder(), bid.gold()));
          bidder.set(Rules.existing(bidder).spend(bid.gold()));
          return null;
        });
  }

  @Bean
  Transfer<Player, Auction, String, Void> collect() {
    return new Transfer<>(
        "collect",
        1,
        Codecs.string(),
        Codecs.none(),
        (player, auction, name) -> {
          Auction before = existing(auction);
          Player paid = Rules.existing(player).earn(before.owed().getOrDefault(name, 0L));
          player.set(before.owesItemTo(name) ? paid.gain(before.item()) : paid);
          auction.set(before.settledWith(name));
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
