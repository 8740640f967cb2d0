package game;

import static game.EconomyController.ID;
import static game.EconomyController.requestId;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import game.AuctionRules.Lot;
import org.springframework.http.ResponseEntity;
import org.springframework.util.Assert;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;

/** A repeated bid gets its first answer and pays nothing more, even if it has been outbid since. */
@RestController
@RequestMapping("/auctions/{name}")
class AuctionController {
  record Bid(String bidder, long gold) {}

  private final Leasehold leasehold;
  private final AuctionRules rules;
  private final Table<Player> players;
  private final Table<Auction> auctions;

  AuctionController(Leasehold leasehold, AuctionRules rules) {
    this.leasehold = leasehold;
    this.rules = rules;
    this.players = leasehold.table("player", Codecs.json(Player.class));
    this.auctions = leasehold.table("auction", Codecs.json(Auction.class));
  }

  @GetMapping
  ResponseEntity<Auction> auction(@PathVariable String name) {
    return ResponseEntity.ofNullable(auctions.get(name));
  }

  @PostMapping
  void offer(@PathVariable String name, @RequestHeader(ID) String id, @RequestBody Lot lot) {
    Assert.hasText(lot.item(), "item is required");
    Assert.isTrue(lot.seconds() > 0, "seconds must be positive");
    Texts.requireStorable(lot.item());
    transact(rules.offer(), lot.seller(), name, lot, id);
  }

  @PostMapping("/bids")
  void bid(@PathVariable String name, @RequestHeader(ID) String id, @RequestBody Bid bid) {
    transact(rules.bid(), bid.bidder(), name, bid.gold(), id);
  }

  private <A> void transact(
      Transfer<Player, Auction, A, Void> rule, String player, String name, A argument, String id) {
    Assert.hasText(player, "the player's name is required");
    leasehold.transact(rule, players.key(player), auctions.key(name), argument, requestId(id));
  }
}
