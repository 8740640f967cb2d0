package game;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.Watch;
import game.Rules.Guild;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.Executor;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;

/** Tells a guild that its bank has changed, through whichever instance, as server-sent events. */
@RestController
class GuildNewsController {
  /** A browser then connects again. It is short, since a graceful shutdown waits for streams. */
  private static final Duration STREAM_LIFE = Duration.ofSeconds(20);

  private final Table<Guild> guilds;
  private final Executor senders;

  GuildNewsController(Leasehold leasehold, @Qualifier("applicationTaskExecutor") Executor senders) {
    this.guilds = leasehold.table("guild", Codecs.json(Guild.class));
    this.senders = senders;
  }

  /** A watch starts with the present state, so a client that connects again has missed nothing. */
  @GetMapping("/guilds/{name}/news")
  SseEmitter news(@PathVariable String name) {
    SseEmitter stream = new SseEmitter(STREAM_LIFE.toMillis());
    Watch<Guild> watch = guilds.watch(name);
    stream.onTimeout(stream::complete);
    stream.onCompletion(watch::close);
    // Sending can block on a slow client, so it runs on Spring's threads and not on the member's.
    watch
        .forEach(guild -> send(stream, guild == null ? new Guild(0) : guild), senders)
        .whenComplete((unused, failure) -> watch.close());
    return stream;
  }

  private static void send(SseEmitter stream, Guild guild) {
    try {
      stream.send(guild);
    } catch (IOException clientLeft) {
      throw new UncheckedIOException(clientLeft);
    }
  }
}
