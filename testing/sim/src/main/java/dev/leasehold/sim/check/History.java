package dev.leasehold.sim.check;

import dev.leasehold.sim.game.Answer;
import dev.leasehold.sim.game.Answer.Outcome;
import dev.leasehold.sim.game.Request;
import dev.leasehold.sim.game.Rules;
import dev.leasehold.sim.game.Rules.Effect;
import dev.leasehold.sim.game.Trails;
import dev.leasehold.sim.world.World;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What callers asked and heard, checked against the store at once and as a whole at the end. */
public final class History {
  private final World world;
  private final Durable durable;
  private final Expiries expiries;
  private final ThreadOrder order = new ThreadOrder();
  final Map<Integer, Story> stories = new LinkedHashMap<>();

  /** The requests that appear in some value that a caller saw. */
  private final Set<Integer> witnessed = new HashSet<>();

  public History(World world, Durable durable, Expiries expiries) {
    this.expiries = expiries;
    this.world = world;
    this.durable = durable;
  }

  /**
   * Notes a first call or a retry, before it is made.
   *
   * @param thread names the thread that makes it, or is null if its order is not promised
   */
  public void called(Request request, Object thread) {
    Story story = stories.get(request.number());
    if (story == null) {
      story = new Story(request, durable.nextPosition(), world.now());
      stories.put(request.number(), story);
      order.started(request, thread);
      expiries.started(request);
      expiries.reached(story.start);
    } else if (story.answer == null) {
      order.retried(request);
    }
    story.open++;
  }

  public void answered(Request request, Answer answer) {
    Story story = Objects.requireNonNull(stories.get(request.number()));
    Answer first = story.answer;
    if (answer.outcome() == Outcome.NOT_APPLIED) {
      story.open--;
      return;
    }
    if (!answer.settled()) {
      return;
    }
    if (first == null) {
      story.end = durable.nextPosition();
      expiries.reached(story.end);
    } else {
      world.require(
          (first.untold() || answer.untold())
              ? first.outcome() == answer.outcome()
              : first.equals(answer),
          "P6",
          () -> request + " ended in " + first + ", and then in " + answer);
    }
    if (first == null || first.untold()) {
      world.require(
          answer.outcome() != Outcome.FAILED
              || answer.untold()
              || !Rules.seenIn(answer.text()).isEmpty(),
          "outcome",
          () -> request + " was blamed for a fault that is not its own: " + answer);
      story.answer = answer;
      requireDurable(story, answer);
    }
  }

  /** Checks that a call which was told only "applied" had one of the stated causes. */
  public void requireCauseForNoResult(Request request) {
    boolean erased =
        stories.values().stream()
            .map(story -> story.request)
            .anyMatch(
                other ->
                    other.kind() == Request.Kind.ERASE && request.keys().containsAll(other.keys()));
    boolean large =
        request.kind() == Request.Kind.LAMBDA
            && (request.number() >= Trails.FIRST_BULKY_REQUEST
                || durable.hasHeldLargeValue(request.keys().get(0)));
    world.require(erased || large, "P6", () -> request + " lost its result for no reason");
  }

  /** Numbers this moment, in one order with the calls, the answers and the commits. */
  public long position() {
    return durable.nextPosition();
  }

  /** Whether the request has been called at all. */
  public boolean knows(Request request) {
    return stories.containsKey(request.number());
  }

  /** Whether some call of the request has told how it ended. */
  public boolean settled(Request request) {
    return Objects.requireNonNull(stories.get(request.number())).answer != null;
  }

  /** Checks the whole history of keys 0 to {@code keys - 1}. */
  public void check(int keys) {
    List<Step> steps = new ArrayList<>();
    for (Story story : stories.values()) {
      Request request = story.request;
      long landing = durable.landing(request.number());
      boolean landed = landing != 0 || witnessed.contains(request.number());
      // Nobody may see a write before it is durable, and knowing so shortens the search.
      long start = Math.max(story.start, landing);
      Answer answer = story.answer;
      if (answer != null) {
        world.require(
            !landed || changed(answer), "P6", () -> request + " landed, yet ended in " + answer);
        steps.add(
            new Step(
                request.number(),
                start,
                story.end,
                true,
                accesses(request, answer),
                durable.earlier(request.number())));
      } else if (story.open == 0) {
        world.require(
            !landed, "not applied", () -> request + " landed after it was answered 'not applied'");
      } else if (request.kind().writes()) {
        steps.add(
            new Step(
                request.number(),
                start,
                Long.MAX_VALUE,
                landed,
                accesses(request, null),
                durable.earlier(request.number())));
      }
    }
    steps.addAll(expiries.among(steps));
    requireOrder(world, "P2/P7", Serializer.judge(steps, keys));
    List<Step> ordered = order.imposeOn(steps);
    if (!ordered.equals(steps)) {
      requireOrder(world, "P9", Serializer.judge(ordered, keys));
    }
  }

  /** A wrong answer can be the very reason why a search does not end, so that fails too. */
  static void requireOrder(World world, String promise, Serializer.Verdict verdict) {
    world.require(
        verdict.finished(),
        "undecided",
        () -> "the search for an order gave up, so " + promise + " may or may not hold");
    if (verdict.objection() != null) {
      throw world.fail(promise, verdict.objection());
    }
  }

  private void requireDurable(Story story, Answer answer) {
    Request request = story.request;
    for (int[] trail : Rules.seenIn(answer.text())) {
      for (int i = 0; trail != null && i < trail.length; i++) {
        world.require(
            stories.containsKey(trail[i]),
            "isolation",
            () -> request + " saw a value that nobody wrote: " + answer);
        witnessed.add(trail[i]);
      }
    }
    for (Step.Access access : accesses(request, answer)) {
      if (access.wrote() != Step.NONE) {
        durable.acknowledged(access.key(), access.wrote(), story.startNanos);
      }
      for (int shown : new int[] {access.saw(), access.wrote()}) {
        Story writer = stories.get(shown);
        world.require(
            writer == null || durable.holds(access.key(), shown, writer.startNanos),
            "P1",
            () -> request + " ended in " + answer + " while #" + shown + " was not in the store");
      }
    }
  }

  private static boolean changed(Answer answer) {
    return answer.outcome() == Outcome.APPLIED && !answer.text().equals("false");
  }

  /** Returns what a request did if it got this answer, or what it did if it landed unanswered. */
  private List<Step.Access> accesses(Request request, @Nullable Answer answer) {
    boolean changed = request.kind().writes() && (answer == null || changed(answer));
    List<int @Nullable []> seen = answer == null ? List.of() : Rules.seenIn(answer.text());
    List<Step.Access> accesses = new ArrayList<>();
    for (int i = 0; i < request.keys().size(); i++) {
      int key = request.keys().get(i);
      int saw = seen.isEmpty() ? Step.NONE : Trails.head(seen.get(i));
      int sawNot = Step.NONE;
      switch (request.kind()) {
        case PUT_IF_ABSENT, COMPARE_AND_SET -> {
          saw = changed ? Trails.head(request.expected()) : Step.NONE;
          sawNot =
              changed || (answer != null && answer.untold())
                  ? Step.NONE
                  : Trails.head(request.expected());
        }
        case LAMBDA, COMMAND, TRANSFER, TRANSACTION -> {
          if (answer == null || answer.untold()) {
            saw = durable.predecessor(key, request.number());
          } else if (changed && request.kind() == Request.Kind.LAMBDA) {
            saw = beforeLambda(seen.get(0));
          }
        }
        default -> {}
      }
      Effect effect = changed ? request.effects().get(i) : Effect.KEEP;
      int wrote =
          effect == Effect.KEEP
              ? Step.NONE
              : effect == Effect.DELETE ? Step.ABSENT : request.number();
      accesses.add(new Step.Access(key, saw, sawNot, wrote));
    }
    return accesses;
  }

  /** A lambda's caller gets the new value, which shows the old one unless it was deleted. */
  private static int beforeLambda(int @Nullable [] result) {
    return result == null
        ? Step.NONE
        : result.length == 1 ? Step.ABSENT : result[result.length - 2];
  }

  static final class Story {
    final Request request;
    final long start;
    final long startNanos;
    long end;

    /** The calls that were not answered 'not applied'. */
    int open;

    @Nullable Answer answer;

    Story(Request request, long start, long startNanos) {
      this.request = request;
      this.start = start;
      this.startNanos = startNanos;
    }

    boolean mayHaveChanged() {
      return request.kind().writes() && (answer == null ? open > 0 : changed(answer));
    }
  }
}
