package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.internal.feed.ConsumerState;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine;

/** {@code consumers}. It also shows one that no process runs, and that no member's metrics can. */
@CommandLine.Command(
    name = "consumers",
    description = "Lists the feeds' consumers, and how far each is behind.")
public final class ConsumersCommand extends MemberCommand {
  /** An idle consumer saves its cursors only now and then, so it seems some seconds behind. */
  record Consumer(String name, String feed, int workers, String handledUpTo, long behindSeconds) {}

  record Consumers(List<Consumer> consumers) implements Report {
    @Override
    public void print(Terminal terminal) {
      if (consumers.isEmpty()) {
        terminal.line("No feed has a consumer.");
        return;
      }
      terminal.table(
          "CONSUMER,FEED,WORKERS,HANDLED UP TO,BEHIND",
          consumers,
          each ->
              row(each.name, each.feed, each.workers, each.handledUpTo, each.behindSeconds + " s"));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    return withTable(inquiry, ConsumerState.TABLE, ConsumersCommand::list);
  }

  private static Report list(Table<byte[]> table) {
    List<Consumer> all = new ArrayList<>();
    String after = null;
    do {
      String at = after;
      Page<Page.Item<byte[]>> page = patiently(() -> table.scan("", at, Scan.MOST_KEYS));
      page.items().forEach(item -> all.add(describe(item)));
      after = page.next();
    } while (after != null);
    all.sort(Comparator.comparing(Consumer::name).thenComparing(Consumer::feed));
    return new Consumers(all);
  }

  private static Consumer describe(Page.Item<byte[]> item) {
    ConsumerState state = ConsumerState.of(item.value());
    String[] names = item.key().split("/leasehold\\.", 2);
    Instant upTo = Instant.ofEpochMilli(state.upToMillis());
    long behindSeconds = Math.max(0, Duration.between(upTo, Instant.now()).toSeconds());
    return new Consumer(names[0], names[1], state.workers().size(), upTo.toString(), behindSeconds);
  }
}
