package game;

import dev.leasehold.RefusedException;
import java.util.Map;
import java.util.TreeMap;

/**
 * An auction holds its item and the bidders' gold until their owners collect them.
 *
 * @param item null once it has been collected
 * @param leader who gets the item: the seller, until somebody bids
 * @param owed the gold that each player may collect. The leader's bid is not in it
 */
record Auction(
    String seller, String item, String leader, long price, Map<String, Long> owed, boolean closed) {
  static Auction of(String seller, String item) {
    return new Auction(seller, item, seller, 0, Map.of(), false);
  }

  Auction bid(String bidder, long gold) {
    if (closed) {
      throw new RefusedException("the auction is closed");
    } else if (gold <= price) {
      throw new RefusedException("the best bid is " + price);
    }
    return new Auction(seller, item, bidder, gold, priceOwedTo(leader), false);
  }

  Auction close() {
    return closed ? this : new Auction(seller, item, leader, price, priceOwedTo(seller), true);
  }

  boolean owesItemTo(String player) {
    return closed && item != null && leader.equals(player);
  }

  Auction settledWith(String player) {
    Map<String, Long> left = new TreeMap<>(owed);
    left.remove(player);
    return new Auction(seller, owesItemTo(player) ? null : item, leader, price, left, closed);
  }

  private Map<String, Long> priceOwedTo(String player) {
    Map<String, Long> more = new TreeMap<>(owed);
    if (price > 0) {
      more.merge(player, price, Math::addExact);
    }
    return more;
  }
}
