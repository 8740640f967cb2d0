package game;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import dev.leasehold.Table;
import game.Rules.Bought;
import game.Rules.Guild;
import game.Rules.Offer;
import game.Rules.Order;
import org.springframework.http.ResponseEntity;
import org.springframework.util.Assert;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RequestHeader;
import org.springframework.web.bind.annotation.RestController;

/** Each POST carries the client's id, so the client may repeat it through any instance. */
@RestController
class EconomyController {
  record Purchase(String kind) {
    Purchase {
      Assert.hasText(kind, "kind is required");
      Texts.requireStorable(kind);
    }
  }

  record Deposit(String guild, long gold) {
    Deposit {
      Assert.hasText(guild, "guild is required");
      Assert.isTrue(gold > 0, "gold must be positive");
    }
  }

  record Trade(String seller, String buyer, String item, long price) {
    Trade {
      Assert.isTrue(
          seller != null && buyer != null && item != null, "seller, buyer and item are required");
      Assert.isTrue(price >= 0, "price must not be negative");
      Texts.requireStorable(item);
    }
  }

  static final String ID = "Idempotency-Key";

  /** Unless a mapping names it, Spring answers 406 only after the call has taken effect. */
  private static final String JSON = "application/json";

  private final Leasehold leasehold;
  private final Rules rules;
  private final Table<Player> players;
  private final Table<Guild> guilds;

  EconomyController(Leasehold leasehold, Rules rules) {
    this.leasehold = leasehold;
    this.rules = rules;
    this.players = leasehold.table("player", Codecs.json(Player.class));
    this.guilds = leasehold.table("guild", Codecs.json(Guild.class));
  }

  @PutMapping("/players/{name}")
  void signUp(@PathVariable String name) {
    players.putIfAbsent(name, Player.NEW);
  }

  @GetMapping("/players/{name}")
  ResponseEntity<Player> player(@PathVariable String name) {
    return ResponseEntity.ofNullable(players.get(name));
  }

  @GetMapping("/guilds/{name}")
  ResponseEntity<Guild> guild(@PathVariable String name) {
    return ResponseEntity.ofNullable(guilds.get(name));
  }

  @PostMapping(path = "/players/{name}/purchases", produces = JSON)
  Bought buy(
      @PathVariable String name, @RequestHeader(ID) String id, @RequestBody Purchase purchase) {
    // A retry must carry the same argument, so the item's name comes from the id's, not from
    // chance.
    RequestId request = requestId(id);
    Order order = new Order(purchase.kind(), purchase.kind() + ":" + name + ":" + request.name());
    return players.apply(name, rules.buy(), order, request);
  }

  @PostMapping(path = "/players/{name}/deposits", produces = JSON)
  Guild deposit(
      @PathVariable String name, @RequestHeader(ID) String id, @RequestBody Deposit deposit) {
    return leasehold.transact(
        rules.deposit(),
        players.key(name),
        guilds.key(deposit.guild()),
        deposit.gold(),
        requestId(id));
  }

  @PostMapping(path = "/trades", produces = JSON)
  Bought trade(@RequestHeader(ID) String id, @RequestBody Trade trade) {
    Offer offer = new Offer(trade.item(), trade.price());
    return leasehold.transact(
        rules.trade(),
        players.key(trade.seller()),
        players.key(trade.buyer()),
        offer,
        requestId(id));
  }

  static RequestId requestId(String header) {
    RequestId id = RequestId.parse(header);
    // One of the library's own ids could stand for another caller's request.
    Assert.isTrue(!id.generated(), ID + " must look like order-17@2027-01-05T12:00:00Z");
    return id;
  }
}
