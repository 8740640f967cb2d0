package dev.leasehold.server.inspect;

import dev.leasehold.Feed;
import dev.leasehold.Leasehold;
import dev.leasehold.LeaseholdException;
import dev.leasehold.NotAppliedException;
import dev.leasehold.internal.api.StoredFeed;
import dev.leasehold.internal.feed.FeedScan;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Prints a feed's items as JSON Lines. */
abstract class FeedCommand<T extends Feed.Item<byte[]>> extends MemberCommand {
  private static final long POLL_MILLIS = 100;
  private static final int MOST_BUFFERED_CHARS = 64 << 10;

  @Option(names = "--follow", description = "Goes on printing what comes, until it is stopped.")
  boolean follow;

  @Option(names = "--new", description = "Leaves out what has come so far. It implies --follow.")
  boolean onlyNew;

  @Option(
      names = "--consumer",
      paramLabel = "NAME",
      description =
          "Reads as that consumer, and so goes on where it last stopped. It implies --follow.")
  @Nullable String consumer;

  private final StringBuilder lines = new StringBuilder();

  abstract Feed<T> feedOf(Leasehold member);

  @Override
  final Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    if (onlyNew && consumer != null) {
      throw new IllegalArgumentException("A consumer misses nothing, so --new cannot go with it");
    }
    try (Leasehold member = join(inquiry.cluster, 1)) {
      if (consumer != null) {
        consume(feedOf(member), consumer);
      } else {
        scan((StoredFeed<T>) feedOf(member));
      }
    } catch (LeaseholdException | IllegalStateException | UnsupportedOperationException e) {
      throw new IOException(e.getMessage(), e);
    }
    return Report.PRINTED;
  }

  private void consume(Feed<T> feed, String name) throws InterruptedException {
    CountDownLatch outputFailed = new CountDownLatch(1);
    Feed.Subscription subscription =
        feed.consume(
            name,
            items -> {
              try {
                items.forEach(this::print);
                flush();
              } catch (UncheckedIOException e) {
                outputFailed.countDown();
                throw e;
              }
            });
    // This saves the cursor when the command is stopped, so that no line comes twice.
    Runtime.getRuntime().addShutdownHook(new Thread(subscription::close));
    outputFailed.await();
  }

  private void scan(StoredFeed<T> feed) throws InterruptedException {
    if (!follow && !onlyNew) {
      feed.forEach(this::print);
      flush();
      return;
    }
    FeedScan scan = feed.scan();
    if (onlyNew) {
      scan.skip();
      say("Waiting for " + feed + ".");
    }
    while (true) {
      try {
        feed.read(scan, this::print);
      } catch (NotAppliedException e) {
        say("warning: " + e.getMessage() + ". Trying again.");
      } finally {
        flush();
      }
      Thread.sleep(POLL_MILLIS);
    }
  }

  private void print(T item) {
    FeedLines.append(lines, item);
    if (lines.length() > MOST_BUFFERED_CHARS) {
      flush();
    }
  }

  private void flush() {
    PrintWriter out = spec.commandLine().getOut();
    out.append(lines);
    lines.setLength(0);
    // The stream beneath the writer swallows its errors too.
    if (out.checkError() || System.out.checkError()) {
      throw new UncheckedIOException(new IOException("The output cannot be written"));
    }
  }
}
