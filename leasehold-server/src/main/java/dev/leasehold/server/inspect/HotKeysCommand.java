package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.internal.inspect.InspectMessages;
import dev.leasehold.internal.inspect.InspectMessages.Describe;
import dev.leasehold.internal.inspect.InspectMessages.Description;
import dev.leasehold.internal.inspect.InspectMessages.HotKeys;
import dev.leasehold.internal.inspect.InspectMessages.Watch;
import dev.leasehold.internal.inspect.KeyRate;
import dev.leasehold.internal.protocol.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** {@code hot-keys}. */
@CommandLine.Command(
    name = "hot-keys",
    description = "Counts calls for a second, and lists the busiest keys.")
public final class HotKeysCommand extends InspectCommand {
  /** Half the rate at which a member looks through its keys before it counts. */
  private static final long KEYS_PER_SECOND = 50_000;

  @Option(names = "--limit", paramLabel = "N", description = "How many keys to list. Default: 20.")
  int limit = 20;

  @Option(
      names = "--by",
      paramLabel = "WHAT",
      description = "calls, time or bytes. Default: calls.")
  String by = "calls";

  record HotKey(
      String key,
      long owner,
      long callsPerSecond,
      long forwardedPerSecond,
      long commitsPerSecond,
      double millisPerSecond,
      long bytesPerSecond) {
    HotKey(long owner, KeyRate rate) {
      this(
          Names.of(rate.key()),
          owner,
          rate.calls(),
          rate.forwarded(),
          rate.commits(),
          rate.micros() / 1000.0,
          rate.bytes());
    }
  }

  record Ranking(List<HotKey> keys, List<String> problems) implements Report {
    @Override
    public void print(Terminal terminal) {
      if (keys.isEmpty()) {
        terminal.line("No call was counted.");
      } else {
        terminal.table(
            "CALLS/S,FORWARDED/S,COMMITS/S,MS/S,BYTES/S,OWNER,KEY",
            keys,
            k ->
                row(
                    k.callsPerSecond,
                    k.forwardedPerSecond,
                    k.commitsPerSecond,
                    Times.millis(k.millisPerSecond),
                    k.bytesPerSecond,
                    k.owner,
                    k.key));
      }
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    if (limit < 1 || limit > InspectMessages.MAX_HOT_KEYS) {
      throw new IllegalArgumentException(
          "--limit must be from 1 to " + InspectMessages.MAX_HOT_KEYS);
    }
    KeyRate.Order order =
        Stream.of(KeyRate.Order.values())
            .filter(each -> Terminal.word(each).equals(by))
            .findAny()
            .orElseThrow(() -> new IllegalArgumentException("--by must be calls, time or bytes"));
    List<Member> members = inquiry.members();
    Inquiry.Answers<Description> sizes =
        inquiry.ask(members, new Describe(), Description.class, Duration.ZERO);
    List<Member> present = new ArrayList<>();
    long mostKeys = 0;
    for (Member member : members) {
      Description size = sizes.byMember().get(member.id());
      if (size != null && size.member() == member.id()) {
        present.add(member);
        mostKeys = Math.max(mostKeys, size.keys());
      }
    }
    Inquiry.Answers<HotKeys> counts =
        inquiry.ask(
            present,
            new Watch(),
            HotKeys.class,
            Duration.ofSeconds(2 + mostKeys / KEYS_PER_SECOND));
    List<Map.Entry<Long, KeyRate>> keys = new ArrayList<>();
    counts
        .byMember()
        .forEach((member, hot) -> hot.rates().forEach(rate -> keys.add(Map.entry(member, rate))));
    List<String> problems = new ArrayList<>(sizes.problems());
    problems.addAll(counts.problems());
    return new Ranking(
        keys.stream()
            .filter(key -> order.of(key.getValue()) > 0)
            .sorted(Map.Entry.comparingByValue(order.hottestFirst()))
            .limit(limit)
            .map(key -> new HotKey(key.getKey(), key.getValue()))
            .toList(),
        problems);
  }
}
