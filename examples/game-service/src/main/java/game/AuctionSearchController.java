package game;

import dev.leasehold.Codecs;
import dev.leasehold.Index;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/**
 * Finds the open auctions of one kind of item, cheapest first. The rules know nothing of the index,
 * since the store keeps it. A price may rise before the player bids, so a bid checks it again.
 */
@RestController
class AuctionSearchController {
  record Found(String name, Auction auction) {}

  private static final int PAGE = 50;

  private final Index<Auction> byPrice;

  AuctionSearchController(Leasehold leasehold) {
    byPrice =
        leasehold
            .table("auction", Codecs.json(Auction.class))
            .index("closed", "kind", "price")
            .create();
  }

  /** The client passes each page's {@code next} as {@code after}, until that is null. */
  @GetMapping("/auctions")
  Page<Found> search(
      @RequestParam String kind,
      @RequestParam(defaultValue = "" + Long.MAX_VALUE) long atMost,
      @RequestParam(required = false) String after) {
    Page<Page.Item<Auction>> page = byPrice.where(false, kind).atMost(atMost).page(after, PAGE);
    List<Found> found =
        page.items().stream().map(item -> new Found(item.key(), item.value())).toList();
    return new Page<>(found, page.next());
  }
}
