package dev.leasehold.sim.check;

import dev.leasehold.History.ArgumentStatus;
import dev.leasehold.History.Kind;
import dev.leasehold.RequestId;
import dev.leasehold.internal.history.KeyPast.Write;
import dev.leasehold.sim.check.History.Story;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import dev.leasehold.store.HistoryRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the keys' histories hold every applied write exactly once, in its order, and nothing
 * else. It compares them with what callers asked and heard, and with the values that were
 * committed, never with the records that members attached.
 */
public final class Records {
  private final World world;
  private final Durable durable;
  private final Map<Integer, Story> stories;
  private final long keptFrom;
  private final List<List<Write>> pasts;

  /** For each key, the records whose request can be told, by its number. */
  private final List<Map<Integer, HistoryRecord>> named = new ArrayList<>();

  /**
   * Takes what is to be compared.
   *
   * @param keptFrom the {@linkplain History#position position} at which history was confirmed
   * @param pasts each key's writes, the oldest first
   */
  public Records(
      World world, Durable durable, History calls, long keptFrom, List<List<Write>> pasts) {
    this.world = world;
    this.durable = durable;
    this.stories = calls.stories;
    this.keptFrom = keptFrom;
    this.pasts = pasts;
  }

  public void check() {
    for (int key = 0; key < pasts.size(); key++) {
      named.add(new HashMap<>());
      requireNothingElse(key);
      requireCommittedValues(key);
      requireEveryWrite(key);
    }
    for (int key = 0; key < pasts.size(); key++) {
      for (Write write : pasts.get(key)) {
        requirePartners(key, write);
      }
    }
  }

  private void requireNothingElse(int key) {
    Set<RequestId> ids = new HashSet<>();
    for (Write write : pasts.get(key)) {
      HistoryRecord record = write.record();
      require(record.request() == null || ids.add(record.request()), key, write, "repeats an id");
      require(
          record.kind() != Kind.ERASE || write.equals(pasts.get(key).get(0)),
          key,
          write,
          "has left earlier records");
      Story story = storyOf(write);
      if (record.kind() == Kind.EXPIRE) {
        require(write.before().expires() && after(write) == null, key, write, "expires nothing");
      } else if (story != null) {
        Request request = story.request;
        require(story.mayHaveChanged(), key, write, "is of " + request + ", which was not applied");
        require(named.get(key).put(request.number(), record) == null, key, write, "is a repeat");
        require(fits(request, key, write), key, write, "is not what " + request + " does");
      }
    }
  }

  /** A plain deletion has no trace of its request, nor has one whose argument was erased. */
  private @Nullable Story storyOf(Write write) {
    int[] argument = Trails.decode(write.record().argument());
    if (argument != null) {
      return stories.get(argument[0]);
    }
    return Arrays.equals(before(write), after(write))
        ? null
        : stories.get(Trails.head(after(write)));
  }

  private static boolean fits(Request request, int key, Write write) {
    int at = request.keys().indexOf(key);
    List<Integer> others = request.keys().stream().filter(other -> other != key).toList();
    HistoryRecord record = write.record();
    if (at < 0
        || !(record.kind() + " " + record.procedure()).strip().equals(nameOf(request.kind()))
        || !record.partners().stream().map(Records::index).toList().equals(others)) {
      return false;
    }
    String before = Trails.print(before(write));
    boolean extendsIt = record.kind() == Kind.PROCEDURE || record.kind() == Kind.UPDATE;
    String expected =
        switch (request.effects().get(at)) {
          case KEEP -> before;
          case DELETE -> Trails.print(null);
          default -> (extendsIt && before(write) != null ? before + "," : "") + request.number();
        };
    String after = Trails.print(after(write));
    // To a write, a value that is due is absent.
    String ifDue =
        request.effects().get(at) == Rules.Effect.KEEP
            ? Trails.print(null)
            : String.valueOf(request.number());
    return after.equals(expected) || (write.before().expires() && after.equals(ifDue));
  }

  private static String nameOf(Request.Kind kind) {
    return switch (kind) {
      case PUT_IF_ABSENT -> Kind.COMPARE_AND_SET.name();
      case LAMBDA -> Kind.UPDATE.name();
      case COMMAND -> Kind.PROCEDURE + " " + Rules.COMMAND.name();
      case TRANSFER -> Kind.PROCEDURE + " " + Rules.TRANSFER.name();
      case TRANSACTION -> Kind.PROCEDURE + " " + Rules.TRANSACTION.name();
      default -> kind.name();
    };
  }

  /** From the oldest record on, the records lead to the value of each commit. */
  private void requireCommittedValues(int key) {
    List<Write> past = pasts.get(key);
    int next = 0;
    for (Map.Entry<Long, int @Nullable []> commit : durable.trailsByVersion(key).entrySet()) {
      while (next < past.size() && past.get(next).record().id().version() == commit.getKey()) {
        next++;
      }
      if (next > 0) {
        Write last = past.get(next - 1);
        require(
            Arrays.equals(after(last), commit.getValue()),
            key,
            last,
            "does not leave the value of version " + commit.getKey());
      }
    }
    if (next < past.size()) {
      require(false, key, past.get(next), "is out of order, or of no commit");
    }
  }

  private void requireEveryWrite(int key) {
    List<Write> unnamed = new ArrayList<>(pasts.get(key));
    unnamed.removeIf(write -> write.record().kind() == Kind.EXPIRE || storyOf(write) != null);
    List<Story> possible = new ArrayList<>();
    for (Story story : stories.values()) {
      Request request = story.request;
      if (!request.keys().contains(key)
          || !story.mayHaveChanged()
          || named.get(key).containsKey(request.number())) {
        continue;
      }
      possible.add(story);
    }
    long from = Math.max(keptFrom, erasedAt(key));
    List<Story> certain =
        possible.stream().filter(story -> story.answer != null && story.start > from).toList();
    Story lacking = Matching.leftOver(certain, unnamed, (s, w) -> fits(s.request, key, w));
    world.require(
        lacking == null,
        "history",
        () -> Request.key(key) + " has no record of " + Objects.requireNonNull(lacking).request);
    Write extra = Matching.leftOver(unnamed, possible, (w, s) -> fits(s.request, key, w));
    if (extra != null) {
      require(false, key, extra, "is of no request that may have been applied");
    }
  }

  private void requirePartners(int key, Write write) {
    HistoryRecord record = write.record();
    boolean mayBeErased = false;
    for (HistoryRecord.Partner partner : record.partners()) {
      int other = index(partner);
      long landed = durable.position(other, partner.version());
      boolean erased = erasedAt(other) >= landed;
      mayBeErased |= erased;
      require(
          erased
              || mayHaveBegunUnrecorded(key, write)
              || pasts.get(other).stream()
                  .map(Write::record)
                  .filter(its -> its.id().version() == partner.version())
                  .anyMatch(its -> Objects.equals(its.request(), record.request())),
          key,
          write,
          "has no twin in " + partner.key());
      for (Story story : stories.values()) {
        if (story.request.kind() == Request.Kind.ERASE && story.request.keys().contains(other)) {
          // Before history was on everywhere, an erasure may have left no record of its own.
          mayBeErased |= story.start < keptFrom;
          boolean finished = story.answer != null && story.answer.text().equals("done");
          require(
              record.argument() == null || !finished || story.start <= landed,
              key,
              write,
              "keeps its argument after " + story.request);
        }
      }
    }
    require(
        record.argumentStatus() == ArgumentStatus.KEPT || mayBeErased,
        key,
        write,
        "has lost its argument, though no partner was erased after it");
  }

  /** Whether its request began while history was on for some of its tables at most. */
  private boolean mayHaveBegunUnrecorded(int key, Write write) {
    Story story = storyOf(write);
    return (story == null ? stories.values() : List.of(story))
        .stream().anyMatch(each -> each.start <= keptFrom && fits(each.request, key, write));
  }

  /** Returns the position of a key's last erasure, or -1 if its history shows none. */
  private long erasedAt(int key) {
    List<Write> past = pasts.get(key);
    return past.isEmpty() || past.get(0).record().kind() != Kind.ERASE
        ? -1
        : durable.position(key, past.get(0).record().id().version());
  }

  private static int index(HistoryRecord.Partner partner) {
    return Integer.parseInt(partner.key().name().substring(1));
  }

  private static int @Nullable [] before(Write write) {
    return Trails.decode(write.before().bytes());
  }

  private static int @Nullable [] after(Write write) {
    return Trails.decode(write.after().bytes());
  }

  private void require(boolean holds, int key, Write write, String otherwise) {
    Supplier<String> account =
        () ->
            "record %s of %s, a %s from %s to %s, %s"
                .formatted(
                    write.record().id(),
                    Request.key(key),
                    write.record().kind(),
                    Trails.print(before(write)),
                    Trails.print(after(write)),
                    otherwise);
    world.require(holds, "history", account);
  }
}
