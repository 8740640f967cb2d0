package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.internal.inspect.InspectMessages;
import dev.leasehold.internal.inspect.InspectMessages.Describe;
import dev.leasehold.internal.inspect.InspectMessages.Description;
import dev.leasehold.internal.inspect.InspectMessages.HotKeys;
import dev.leasehold.internal.inspect.InspectMessages.Watch;
import dev.leasehold.internal.protocol.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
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

  record HotKey(
      String key,
      long owner,
      long callsPerSecond,
      long forwardedPerSecond,
      long commitsPerSecond) {}

  record Ranking(List<HotKey> keys, List<String> problems) implements Report {
    @Override
    public void print(Terminal terminal) {
      if (keys.isEmpty()) {
        terminal.line("No call was counted.");
      } else {
        terminal.table(
            "CALLS/S,FORWARDED/S,COMMITS/S,OWNER,KEY",
            keys,
            k -> row(k.callsPerSecond, k.forwardedPerSecond, k.commitsPerSecond, k.owner, k.key));
      }
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    if (limit < 1 || limit > InspectMessages.MAX_HOT_KEYS) {
      throw new IllegalArgumentException(
          "--limit must be from 1 to " + InspectMessages.MAX_HOT_KEYS);
    }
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
    List<HotKey> keys = new ArrayList<>();
    counts
        .byMember()
        .forEach(
            (member, hot) ->
                hot.rates()
                    .forEach(
                        rate ->
                            keys.add(
                                new HotKey(
                                    Names.of(rate.key()),
                                    member,
                                    rate.calls(),
                                    rate.forwarded(),
                                    rate.commits()))));
    List<String> problems = new ArrayList<>(sizes.problems());
    problems.addAll(counts.problems());
    return new Ranking(
        keys.stream()
            .sorted(Comparator.comparingLong(HotKey::callsPerSecond).reversed())
            .limit(limit)
            .toList(),
        problems);
  }
}
