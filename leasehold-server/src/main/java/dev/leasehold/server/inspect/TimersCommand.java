package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.Limits;
import dev.leasehold.Page;
import dev.leasehold.Timers;
import dev.leasehold.store.Key;
import dev.leasehold.store.TimerQuery;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code timers}. */
@CommandLine.Command(
    name = "timers",
    description = "Lists the timers that wait: first those that are failing, then the earliest.")
public final class TimersCommand extends MemberCommand {
  @Parameters(arity = "0..1", paramLabel = "TABLE/KEY", description = "Only this key's timers.")
  @Nullable String name;

  @Option(
      names = "--failing",
      description = "Only those whose last try failed, and sent commands that have refused.")
  boolean failing;

  @Option(names = "--limit", paramLabel = "N", description = "The most to list. Default: 100.")
  int limit = 100;

  @Option(
      names = "--count",
      description = "Reads all of them, and counts them by table, command and version.")
  boolean count;

  @Option(
      names = "--cancel",
      paramLabel = "NAME",
      description = "Removes that timer of the key, without running it.")
  @Nullable String cancel;

  record Shown(
      String key,
      String name,
      String time,
      String command,
      int version,
      @Nullable Payload argument,
      @Nullable String sender,
      int failures,
      String nextTry,
      @Nullable String problem,
      boolean refused) {
    static Shown of(Timers.Entry timer) {
      return new Shown(
          Names.of(new Key(timer.table(), timer.key())),
          Terminal.quote(timer.name()),
          timer.time().toString(),
          timer.command(),
          timer.version(),
          Payload.of(timer.argument()),
          timer.sender(),
          timer.failures(),
          timer.nextTry().toString(),
          timer.failures() == 0 ? null : timer.problem(),
          timer.hasRefused());
    }

    String sentence() {
      return "%s v%d".formatted(command, version)
          + (argument == null || argument.bytes() == 0 ? "" : " " + argument.shown())
          + (sender == null ? "" : ", from " + sender)
          + (failures == 0
              ? ""
              : refused
                  ? "; refused, and kept until it is cancelled: " + problem
                  : "; try %d failed, next at %s: %s".formatted(failures, nextTry, problem));
    }
  }

  /** {@code more} says whether the limit has left any out. */
  record Listing(List<Shown> timers, boolean more) implements Report {
    @Override
    public void print(Terminal terminal) {
      if (timers.isEmpty()) {
        terminal.line("There are no such timers.");
        return;
      }
      terminal.table(
          "KEY,NAME,TIME,COMMAND",
          timers,
          each -> row(each.key, each.name, each.time, each.sentence()));
      if (more) {
        terminal.line("There are more. Raise --limit, or use --count.");
      }
    }
  }

  record Count(String table, String command, int version, long timers, long failing) {
    Count plus(Count more) {
      return new Count(table, command, version, timers + more.timers, failing + more.failing);
    }
  }

  record Counts(List<Count> counts) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.table(
          "TABLE,COMMAND,VERSION,TIMERS,FAILING",
          counts,
          each -> row(each.table, each.command, each.version, each.timers, each.failing));
    }
  }

  record Cancelled(Shown cancelled) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(
          "Cancelled '%s' of %s, unless it has just run: %s"
              .formatted(cancelled.name, cancelled.key, cancelled.sentence()));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException, InterruptedException {
    Key key = name == null ? null : Names.key(name);
    if (limit < 1) {
      throw new IllegalArgumentException("--limit must be 1 or more");
    } else if (cancel == null) {
      return withMember(
          inquiry, member -> count ? count(member.timers(), key) : list(member.timers(), key));
    } else if (key == null || count || failing) {
      throw new IllegalArgumentException(
          "--cancel needs the timer's TABLE/KEY, and takes neither --count nor --failing");
    }
    String timer = Names.text("The timer's name", cancel, Limits.MAX_NAME_BYTES);
    return withMember(inquiry, member -> cancel(member.timers(), key, timer));
  }

  private Report list(Timers timers, @Nullable Key key) {
    Comparator<Timers.Entry> order =
        Comparator.comparing((Timers.Entry timer) -> timer.failures() == 0)
            .thenComparing(Timers.Entry::nextTry)
            .thenComparing(Timers.Entry::name);
    PriorityQueue<Timers.Entry> found = new PriorityQueue<>(order.reversed());
    visit(
        timers,
        key,
        timer -> {
          found.add(timer);
          if (found.size() - 1 > limit) {
            found.remove();
          }
          // The store has one key's timers in another order, so all of those must be read.
          return key != null || found.size() <= limit;
        });
    return new Listing(
        found.stream().sorted(order).limit(limit).map(Shown::of).toList(), found.size() > limit);
  }

  private Report count(Timers timers, @Nullable Key key) {
    Map<Count, Count> counts =
        new TreeMap<>(
            Comparator.comparing(Count::table)
                .thenComparing(Count::command)
                .thenComparingInt(Count::version));
    Consumer<Timers.Entry> counter =
        timer -> {
          Count one =
              new Count(
                  timer.table(),
                  timer.command(),
                  timer.version(),
                  1,
                  Math.min(1, timer.failures()));
          counts.merge(one, one, Count::plus);
        };
    if (key == null && !failing) {
      visitEach(timers, counter);
    } else {
      visit(timers, key, always(counter));
    }
    return new Counts(List.copyOf(counts.values()));
  }

  private Report cancel(Timers timers, Key key, String timer) throws IOException {
    List<Timers.Entry> found = new ArrayList<>();
    visit(timers, key, each -> !(each.name().equals(timer) && found.add(each)));
    if (found.isEmpty()) {
      throw new IOException("%s has no timer '%s'".formatted(Names.of(key), timer));
    }
    timers.cancel(key.table(), key.name(), timer);
    return new Cancelled(Shown.of(found.get(0)));
  }

  /** Shows the timers that were asked for to a visitor, for as long as it returns true. */
  private void visit(Timers timers, @Nullable Key key, Predicate<Timers.Entry> visitor) {
    int most = TimerQuery.MOST_TIMERS;
    if (key != null) {
      visitPages(
          after -> timers.of(key.table(), key.name(), after, most),
          timer -> (failing && timer.failures() == 0) || visitor.test(timer));
    } else if (visitPages(after -> timers.failing(after, most), visitor) && !failing) {
      visitPages(after -> timers.waiting(after, most), visitor);
    }
  }

  /** The failing ones come last, so that one which fails meanwhile is not missed. */
  static void visitEach(Timers timers, Consumer<Timers.Entry> visitor) {
    visitPages(after -> timers.waiting(after, TimerQuery.MOST_TIMERS), always(visitor));
    visitPages(after -> timers.failing(after, TimerQuery.MOST_TIMERS), always(visitor));
  }

  private static Predicate<Timers.Entry> always(Consumer<Timers.Entry> visitor) {
    return timer -> {
      visitor.accept(timer);
      return true;
    };
  }

  private interface Pages {
    Page<Timers.Entry> read(@Nullable String after);
  }

  private static boolean visitPages(Pages pages, Predicate<Timers.Entry> visitor) {
    Page<Timers.Entry> page = patiently(() -> pages.read(null));
    while (page.items().stream().allMatch(visitor)) {
      String next = page.next();
      if (next == null) {
        return true;
      }
      page = patiently(() -> pages.read(next));
    }
    return false;
  }
}
