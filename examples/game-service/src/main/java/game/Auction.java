package game;

import dev.leasehold.RefusedException;
import java.time.Instant;

/**
 * An auction holds its item and the best bid's gold until it closes.
 *
 * @param kind the start of the item's name, such as "sword". It is stored so that an index has it.
 * @param leader who gets the item: the seller, until somebody bids
 */
record Auction(
    String seller,
    String item,
    String kind,
    String leader,
    long price,
    Instant closesAt,
    boolean closed) {
  static Auction of(String seller, String item, Instant closesAt) {
    return new Auction(seller, item, item.split(":", 2)[0], seller, 0, closesAt, false);
  }

  /** A timer may run late, so the time decides whether a bid is too late. */
  Auction bid(String bidder, long gold, Instant now) {
    if (closed || !now.isBefore(closesAt)) {
      throw new RefusedException("AUCTION_CLOSED", "the auction is closed");
    } else if (gold <= price) {
      throw new RefusedException("BID_TOO_LOW", "the best bid is " + price);
    }
    return new Auction(seller, item, kind, bidder, gold, closesAt, false);
  }

  Auction close() {
    return new Auction(seller, item, kind, leader, price, closesAt, true);
  }
}
