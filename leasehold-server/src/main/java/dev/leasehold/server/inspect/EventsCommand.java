package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.Limits;
import dev.leasehold.Topic;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code events}. */
@CommandLine.Command(name = "events", description = "Prints a topic's events as JSON Lines.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class EventsCommand extends FeedCommand<Feed.Event<byte[]>> {
  @Parameters(paramLabel = "TOPIC", description = "Such as purchases.")
  String name;

  @Override
  Feed<Feed.Event<byte[]>> feedOf(Leasehold member) {
    String topic = Names.text("The topic's name", name, Limits.MAX_NAME_BYTES);
    return member.events(new Topic<>(topic, Codecs.bytes()));
  }
}
