package game;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import java.time.Duration;
import org.springframework.http.ResponseEntity;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PutMapping;
import org.springframework.web.bind.annotation.RequestBody;
import org.springframework.web.bind.annotation.RestController;

/**
 * Checkpoints need no request id: a repeated one changes nothing, and a late one is refused. Each
 * renews its match, so the match of a game server that has crashed goes away by itself.
 */
@RestController
class MatchController {
  record Checkpoint(long tick, String state) {}

  static final Duration ABANDONED_AFTER = Duration.ofMinutes(10);

  private final Table<Checkpoint> matches;

  MatchController(Leasehold leasehold) {
    this.matches =
        leasehold.table("match", Codecs.json(Checkpoint.class)).expiringAfter(ABANDONED_AFTER);
  }

  @PutMapping("/matches/{name}")
  void checkpoint(@PathVariable String name, @RequestBody Checkpoint next) {
    Texts.requireStorable(next.state());
    matches.update(
        name,
        saved -> {
          if (saved != null && saved.tick() >= next.tick() && !saved.equals(next)) {
            throw new RefusedException("the match is already at tick " + saved.tick());
          }
          return next;
        });
  }

  @GetMapping("/matches/{name}")
  ResponseEntity<Checkpoint> latest(@PathVariable String name) {
    return ResponseEntity.ofNullable(matches.get(name));
  }
}
