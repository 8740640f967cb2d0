package game;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Ranking;
import dev.leasehold.Table;
import game.Rules.Guild;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;

/** Ranks the guilds by their gold. Each instance has the whole board in its heap. */
@RestController
class LeaderboardController implements AutoCloseable {
  private final Ranking board;

  LeaderboardController(Leasehold leasehold) {
    Table<Guild> guilds = leasehold.table("guild", Codecs.json(Guild.class));
    guilds.changes().keepFor(Duration.ofMinutes(10));
    board = guilds.ranking("gold");
  }

  /** This may be some tens of milliseconds behind, and asks no server. */
  @GetMapping("/leaderboard")
  List<Ranking.Place> top() {
    return board.top(100);
  }

  /** A player who has just made a deposit expects to see it, so this waits for it. */
  @GetMapping("/leaderboard/{guild}")
  CompletableFuture<List<Ranking.Place>> around(@PathVariable String guild) {
    return board.catchUp().thenApply(caughtUp -> board.around(guild, 2));
  }

  @Override
  public void close() {
    board.close();
  }
}
