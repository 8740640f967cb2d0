package game;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Table;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/**
 * Exports the players page by page, from the store, so no key moves or is evicted. Any instance can
 * serve the next page. It is no snapshot: gold that is traded meanwhile may be seen twice or never.
 */
@RestController
class ExportController {
  record Row(String name, Player player) {}

  private final Table<Player> players;

  ExportController(Leasehold leasehold) {
    this.players = leasehold.table("player", Codecs.json(Player.class));
  }

  /** The client passes each page's {@code next} as {@code after}, until that is null. */
  @GetMapping("/export/players")
  Page<Row> page(
      @RequestParam(required = false) String after,
      @RequestParam(defaultValue = "1000") int limit) {
    Page<Page.Item<Player>> page = players.scan("", after, limit);
    List<Row> rows = page.items().stream().map(item -> new Row(item.key(), item.value())).toList();
    return new Page<>(rows, page.next());
  }
}
