package dev.leasehold.sim.check;

import static dev.leasehold.sim.check.Step.ABSENT;
import static dev.leasehold.sim.check.Step.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.sim.world.World;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The {@link Serializer}'s short cuts lose no order, and excuse no wrong answer. */
@Tag("long")
class SearchTest {
  private static final int KEYS = 3;

  @Test
  void anErasedTransferThatNobodyHeardOfIsFoundInABusyMarket() throws IOException {
    assertThat(Serializer.judge(market(), KEYS)).isEqualTo(new Serializer.Verdict(true, null));
  }

  @Test
  void thatMarketHasNoOrderWithoutTheTransfer() throws IOException {
    List<Step> steps = without(185, market());
    assertThat(Serializer.judge(steps, KEYS).objection()).isNotNull();
  }

  @Test
  void wrongAnswersPlantedInThatMarketAreRejected() throws IOException {
    for (String line :
        List.of(
            "185 297 9999 0 | 2,-1,-1,0 1,-1,-1,185 |", // called after its effect was seen
            "185 276 9999 0 | 2,-1,-1,0 1,-1,-1,185 | 186", // only its delete shows
            "194 286 287 1 | 0,187,-1,-1 |", // a stale read
            "196 288 289 1 | 2,198,-1,-1 |", // a read of what is not yet durable
            "205 301 302 1 | 2,198,-1,-1 |", // half a transfer
            "189 299 300 1 | 2,198,-1,189 0,177,-1,189 |")) { // a lost update
      Step wrong = parse(line);
      List<Step> steps =
          market().stream().map(step -> step.request() == wrong.request() ? wrong : step).toList();
      assertThat(Serializer.judge(steps, KEYS).objection()).as(line).isNotNull();
    }
  }

  /** This history and the next are those in journal/bugs/seeds-of-0.9.0.md. */
  @Test
  void aDeleteThatFitsAtOnceWaitsForAWriteThatWasAnsweredLate() throws IOException {
    List<Step> steps = read("early-delete.txt");
    assertThat(Serializer.judge(steps, 6).passed()).isTrue();
    assertThat(Serializer.judge(without(5, steps), 6, Serializer::searchWithSingleKeys).objection())
        .isNotNull();
  }

  /** Request 162 could explain the last read too, but the store never showed its value. */
  @Test
  void aDeleteThatFitsAtOnceIsKeptForTheLastRead() throws IOException {
    assertThat(Serializer.judge(without(162, read("late-delete.txt")), 5).passed()).isTrue();
  }

  @Test
  void aSearchThatGivesUpFailsItsSeed() {
    Serializer.Verdict gaveUp = new Serializer.Verdict(false, null);
    assertThatThrownBy(() -> History.requireOrder(new World(1, null), "P2/P7", gaveUp))
        .hasMessageContaining("undecided");
  }

  @Test
  void aReplayRejectsEachKindOfFalseOrder() {
    Step put = parse("1 1 4 1 | 0,-1,-1,1 |");
    Step read = parse("2 2 5 1 | 0,1,-1,-1 |");
    Step follower = parse("3 3 9 1 | 1,-1,-1,3 | 1");
    Step late = parse("4 6 7 1 | 2,-1,-1,4 |");
    List<Step> history = List.of(put, read, follower, late);
    assertThat(Replay.flaw(history, history, KEYS)).isEmpty();
    for (List<Step> order :
        List.of(
            List.of(read, put, follower, late),
            List.of(follower, put, read, late),
            List.of(put, late, read, follower),
            List.of(put, read, follower),
            List.of(put, read, read, follower, late))) {
      assertThat(Replay.flaw(history, order, KEYS)).as("%s", order).isPresent();
    }
  }

  @Test
  void itAgreesWithTryingEveryOrder() {
    SplittableRandom random = new SplittableRandom(1);
    int histories = 100_000;
    int sound = 0;
    for (int i = 0; i < histories; i++) {
      List<Step> steps = draw(random);
      boolean exists = anyOrder(steps, new int[KEYS]);
      Serializer.Verdict verdict = Serializer.judge(steps, KEYS);
      assertThat(verdict.finished()).isTrue();
      assertThat(verdict.passed()).as("%s", steps).isEqualTo(exists);
      Serializer.Verdict byKeys = Serializer.judge(steps, KEYS, Serializer::searchWithSingleKeys);
      assertThat(byKeys.passed()).as("%s", steps).isEqualTo(exists);
      sound += exists ? 1 : 0;
    }
    assertThat(sound).isBetween(histories / 5, histories * 4 / 5);
  }

  private static List<Step> without(int request, List<Step> steps) {
    return steps.stream().filter(step -> step.request() != request).toList();
  }

  private static boolean anyOrder(List<Step> left, int[] states) {
    for (Step next : left) {
      List<Step> passed =
          left.stream()
              .filter(step -> step.end() <= next.start() || next.follows().contains(step.request()))
              .toList();
      if (next.fits(states) && passed.stream().noneMatch(Step::certain)) {
        List<Step> rest = new ArrayList<>(left);
        rest.removeAll(passed);
        rest.remove(next);
        if (anyOrder(rest, next.after(states))) {
          return true;
        }
      }
    }
    return left.stream().noneMatch(Step::certain);
  }

  private static List<Step> draw(SplittableRandom random) {
    List<Step> steps = new ArrayList<>();
    int keys = random.nextInt(2, KEYS + 1);
    List<List<Integer>> states =
        Stream.<List<Integer>>generate(() -> new ArrayList<>(List.of(ABSENT))).limit(keys).toList();
    for (int request = 1; request <= 8; request++) {
      long start = (long) request + random.nextInt(4);
      boolean certain = random.nextInt(3) > 0;
      List<Step.Access> accesses = new ArrayList<>();
      for (int key = random.nextInt(keys), more = random.nextInt(1, 3); more > 0; more--) {
        key = (key + 1) % keys;
        List<Integer> past = states.get(key);
        int state = past.get(random.nextInt(Math.max(0, past.size() - 2), past.size()));
        int look = random.nextInt(5);
        int wrote = List.of(NONE, ABSENT, request, request).get(random.nextInt(4));
        accesses.add(
            new Step.Access(key, look < 2 ? state : NONE, look == 2 ? state : NONE, wrote));
        if (wrote != NONE) {
          past.add(wrote);
        }
        if (wrote == request && random.nextInt(4) == 0) {
          List<Step.Access> expiry = List.of(new Step.Access(key, request, NONE, ABSENT));
          long due = start + random.nextInt(3);
          steps.add(new Step(-1 - steps.size(), due, Long.MAX_VALUE, false, expiry, List.of()));
          past.add(ABSENT);
        }
      }
      boolean writes = accesses.stream().anyMatch(access -> access.wrote() != NONE);
      List<Integer> follows =
          steps.stream()
              .filter(step -> writes && step.writes() && !step.isExpiry() && random.nextInt(6) == 0)
              .map(Step::request)
              .toList();
      long end = certain ? start + random.nextInt(1, 7) : Long.MAX_VALUE;
      steps.add(new Step(request, start, end, certain, accesses, follows));
    }
    return steps;
  }

  /** The history in journal/bugs/search-missed-an-order.md. */
  private static List<Step> market() throws IOException {
    return read("erased-market.txt");
  }

  private static List<Step> read(String file) throws IOException {
    try (InputStream in = SearchTest.class.getResourceAsStream(file)) {
      String text = new String(Objects.requireNonNull(in).readAllBytes(), UTF_8);
      return text.lines().map(SearchTest::parse).toList();
    }
  }

  /** Reads "request start end certain | key,saw,sawNot,wrote ... | follows ...". */
  private static Step parse(String line) {
    String[] parts = line.split("\\|", -1);
    long[] head = words(parts[0], " ").mapToLong(Long::parseLong).toArray();
    List<Step.Access> accesses =
        words(parts[1], " ")
            .map(access -> words(access, ",").mapToInt(Integer::parseInt).toArray())
            .map(at -> new Step.Access(at[0], at[1], at[2], at[3]))
            .toList();
    List<Integer> follows = words(parts[2], " ").map(Integer::valueOf).toList();
    return new Step((int) head[0], head[1], head[2], head[3] == 1, accesses, follows);
  }

  private static Stream<String> words(String text, String between) {
    return Arrays.stream(text.split(between, -1)).filter(word -> !word.isEmpty());
  }
}
