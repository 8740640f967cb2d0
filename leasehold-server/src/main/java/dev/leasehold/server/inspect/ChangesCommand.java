package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code changes}. */
@CommandLine.Command(name = "changes", description = "Prints a table's changes as JSON Lines.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ChangesCommand extends FeedCommand<Feed.Change<byte[]>> {
  @Parameters(paramLabel = "TABLE", description = "Such as inventory.")
  String name;

  @Override
  Feed<Feed.Change<byte[]>> feedOf(Leasehold member) {
    return member.table(tableName(name), Codecs.raw()).changes();
  }
}
