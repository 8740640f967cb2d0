package game;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.Leasehold;
import dev.leasehold.RequestId;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestParam;
import org.springframework.web.bind.annotation.RestController;

/** Answers the ticket "my sword has vanished" from a player's history. */
@RestController
class SupportController {
  /** A write that gave a player an item or, if {@code gained} is negative, took it. */
  record Move(Instant time, int gained, String by, List<String> with, String request) {}

  private final History<Player> history;

  SupportController(Leasehold leasehold) {
    history = leasehold.table("player", Codecs.json(Player.class)).history();
    history.keepFor(Duration.ofDays(30));
  }

  /** The newest comes first. To follow the item, ask again for the player that it names. */
  @GetMapping("/support/players/{name}/moves")
  List<Move> moves(@PathVariable String name, @RequestParam String item) {
    List<Move> moves = new ArrayList<>();
    History.Id next = null;
    do {
      History.Listing<Player> page = history.list(name, next, 1000);
      for (History.Entry<Player> write : page.entries()) {
        int gained = count(write.after().value(), item) - count(write.before().value(), item);
        if (gained != 0) {
          List<String> with = write.partners().stream().map(History.Partner::toString).toList();
          String request = write.request().map(RequestId::toString).orElse(null);
          moves.add(new Move(write.time(), gained, write.procedure(), with, request));
        }
      }
      next = page.next();
    } while (next != null);
    return moves;
  }

  private static int count(Player player, String item) {
    return player == null ? 0 : Collections.frequency(player.items(), item);
  }
}
