package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.internal.inspect.Departure;
import dev.leasehold.internal.inspect.Holding;
import dev.leasehold.internal.inspect.InspectMessages.Explain;
import dev.leasehold.internal.inspect.InspectMessages.Explanation;
import dev.leasehold.internal.lease.Directory.Placement;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code explain}. */
@CommandLine.Command(
    name = "explain",
    description = "Shows a key's owner, epoch and queue, and why it moved or stayed.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class ExplainCommand extends InspectCommand {
  private static final int MAX_MOVES = 10;

  @Parameters(paramLabel = "TABLE/KEY", description = "Such as inventory/ada.")
  String name;

  record Grant(long member, String address, long epoch) {}

  record Activity(String state, long version, int queued, int committing) {}

  /** One end of an ownership. {@code to} is null if the key was freed. */
  record Move(String time, long epoch, long from, @Nullable Long to, String reason, String why) {
    static Move of(Departure d) {
      return new Move(
          Instant.ofEpochMilli(d.wallMillis()).toString(),
          d.epoch(),
          d.member(),
          d.heir() == 0 ? null : d.heir(),
          Terminal.word(d.reason()),
          Reasons.of(d.reason()));
    }
  }

  record Story(
      String key,
      @Nullable Grant owner,
      @Nullable Activity activity,
      String why,
      List<Move> moves,
      List<String> problems)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      List<List<?>> rows = new ArrayList<>(List.of(row("key", key)));
      rows.add(
          row("owner", owner == null ? "none" : "member " + owner.member + " at " + owner.address));
      if (owner != null) {
        rows.add(row("epoch", owner.epoch));
      }
      if (activity != null) {
        rows.add(row("state", activity.state));
        rows.add(row("version", activity.version));
        rows.add(
            row(
                "queue",
                activity.queued + " waiting, " + activity.committing + " being committed"));
      }
      terminal.table(rows);
      terminal.line("");
      terminal.line(why);
      if (moves.isEmpty()) {
        terminal.line("No running member remembers giving it up.");
      } else {
        terminal.line("");
        terminal.table(
            "TIME,EPOCH,FROM,TO,WHY", moves, m -> row(m.time, m.epoch, m.from, m.to, m.why));
      }
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    Key key = Names.key(name);
    Placement placement = inquiry.locate(key);
    // Each member remembers only its own part of a key's past.
    Inquiry.Answers<Explanation> answers =
        inquiry.ask(inquiry.members(), new Explain(key), Explanation.class, Duration.ZERO);
    List<Move> moves = moves(answers.byMember().values());
    if (placement == null) {
      return new Story(
          Names.of(key),
          null,
          null,
          "Nobody owns it. The next member to use it will.",
          moves,
          answers.problems());
    }
    Member owner = placement.owner();
    Explanation answer = answers.byMember().get(owner.id());
    Holding holding = answer == null ? null : answer.holding();
    return new Story(
        Names.of(key),
        new Grant(owner.id(), owner.address().toString(), placement.epoch()),
        holding == null
            ? null
            : new Activity(
                Terminal.word(holding.state()),
                holding.version(),
                holding.queued(),
                holding.committing()),
        holding != null
            ? Reasons.of(holding)
            : answer == null
                ? "Its owner does not answer. If it is dead, the key is free once its lease has run out."
                : "Its owner does not have it: it has just given it up, or will load it at the next call.",
        moves,
        answers.problems());
  }

  /** Epochs only rise, so they order the moves whatever the members' clocks say. */
  private static List<Move> moves(Collection<Explanation> answers) {
    TreeMap<Long, Departure> byEpoch = new TreeMap<>();
    answers.forEach(answer -> answer.departures().forEach(d -> byEpoch.putIfAbsent(d.epoch(), d)));
    return byEpoch.values().stream()
        .skip(Math.max(0, byEpoch.size() - MAX_MOVES))
        .map(Move::of)
        .toList();
  }
}
