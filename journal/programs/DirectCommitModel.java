// Explores every state of one direct commit: a member, a home with two leaders in turn, and two other
// shards. A message that has been sent may arrive at any time, any number of times, or never. It
// then takes each rule out, and prints the shortest run that goes wrong.
//
//     java journal/programs/DirectCommitModel.java
import java.util.*;

public class DirectCommitModel {
  enum Rule {
    NO_ABORT_WHILE_THE_MEMBER_COUNTS,
    THE_MEMBER_STOPS_COUNTING_WHEN_IT_HANDS_OVER,
    NO_HAND_OVER_AFTER_THE_ANSWER,
    THE_MEMBER_NEEDS_THE_HOMES_VOTE,
    THE_MEMBER_COUNTS_ONLY_FIRM_VOTES,
    NO_FIRM_VOTE_AFTER_A_POLL,
    NO_VOTE_FROM_A_HOME_THAT_IS_ABORTING,
    AN_UNKNOWN_ATTEMPT_IS_BARRED,
    AN_ATTEMPT_IS_BEGUN_ONCE,
    ONLY_ITS_ISSUER_HONOURS_A_SERIES,
    THE_HOME_POLLS_IF_THE_MEMBER_IS_GONE
  }

  static int bits;

  static long fact() {
    return 1L << bits++;
  }

  static long[] atEachShard() {
    return new long[] {fact(), fact()};
  }

  // The member.
  static final long ANSWERED = fact(), HANDED_OVER = fact();
  // The home's log. Once the second leader is elected, the first logs nothing, but goes on talking.
  static final long STAGED = fact(), DECIDED = fact(), HOME_WROTE = fact(), ELECTED = fact();
  // The first leader's memory, and what it has proposed.
  static final long USED = fact(), OPEN = fact(), SAW_STAGE = fact(), COUNTED = fact();
  static final long TAKEN_OVER = fact(), SEES_DECIDED = fact();
  static final long TO_STAGE = fact(), TO_COMMIT = fact(), TO_ABORT = fact();
  // The other shards' logs.
  static final long[] PREPARED = atEachShard(), POLLED = atEachShard(), WROTE = atEachShard();
  // Messages. The member's parts are always on their way.
  static final long HOME_VOTE = fact(), POLL = fact(), POLL_SAYS_NO = fact();
  static final long SAYS_ABORT = fact(), SAYS_COMMIT = fact(), RESOLVE = fact();
  static final long[] FIRM = atEachShard(), YES = atEachShard();

  record Step(String name, long state, boolean needsMember) {}

  final Set<Rule> rules;
  final List<Step> steps = new ArrayList<>();
  long now;

  DirectCommitModel(Set<Rule> rules) {
    this.rules = rules;
  }

  boolean all(long facts) {
    return (now & facts) == facts;
  }

  boolean none(long facts) {
    return (now & facts) == 0;
  }

  boolean obeys(Rule rule, boolean condition) {
    return condition || !rules.contains(rule);
  }

  void step(String name, boolean enabled, long set, long clear) {
    if (enabled) steps.add(new Step(name, now & ~clear | set, name.startsWith("member")));
  }

  List<Step> from(long state) {
    now = state;
    steps.clear();
    boolean allYes = all(YES[0] | YES[1]), allFirm = all(FIRM[0] | FIRM[1]);
    step("member hands over", obeys(Rule.NO_HAND_OVER_AFTER_THE_ANSWER, none(ANSWERED)), HANDED_OVER, 0);
    step(
        "member counts the votes",
        allYes
            && obeys(Rule.THE_MEMBER_COUNTS_ONLY_FIRM_VOTES, allFirm)
            && obeys(Rule.THE_MEMBER_NEEDS_THE_HOMES_VOTE, all(HOME_VOTE))
            && obeys(Rule.THE_MEMBER_STOPS_COUNTING_WHEN_IT_HANDS_OVER, none(HANDED_OVER)),
        ANSWERED,
        0);

    boolean undecided = all(OPEN) && none(TO_COMMIT | TO_ABORT), leads = none(ELECTED);
    long once = rules.contains(Rule.AN_ATTEMPT_IS_BEGUN_ONCE) ? USED : 0;
    long bar = rules.contains(Rule.AN_UNKNOWN_ATTEMPT_IS_BARRED) ? USED : 0;
    long memory = OPEN | SAW_STAGE | COUNTED | TAKEN_OVER | TO_COMMIT | TO_ABORT;
    step("member's part reaches the home", none(USED | OPEN), OPEN | TO_STAGE | once, 0);
    step("stage is logged", leads && all(TO_STAGE) && none(HOME_WROTE), STAGED | SAW_STAGE, TO_STAGE);
    step("stage does not fit", leads && all(TO_STAGE), TO_ABORT, TO_STAGE);
    step(
        "home votes",
        all(OPEN | SAW_STAGE) && none(TAKEN_OVER)
            && obeys(Rule.NO_VOTE_FROM_A_HOME_THAT_IS_ABORTING, none(TO_ABORT)),
        HOME_VOTE | COUNTED,
        0);
    step("member's hand-over arrives", all(HANDED_OVER | OPEN), TAKEN_OVER, COUNTED);
    step("home answers", undecided && all(SAW_STAGE) && allFirm, ANSWERED | TO_COMMIT, 0);
    step("home has all votes", undecided && all(SAW_STAGE) && allYes, TO_COMMIT, 0);
    step(
        "home gives up",
        undecided && obeys(Rule.NO_ABORT_WHILE_THE_MEMBER_COUNTS, none(COUNTED)),
        TO_ABORT,
        0);
    step(
        "home polls",
        undecided && all(COUNTED) && rules.contains(Rule.THE_HOME_POLLS_IF_THE_MEMBER_IS_GONE),
        POLL,
        0);
    step("home hears no", undecided && all(POLL_SAYS_NO), TO_ABORT, 0);
    step(
        "commit is logged",
        leads && all(TO_COMMIT),
        DECIDED | SEES_DECIDED | HOME_WROTE | SAYS_COMMIT,
        memory | STAGED);
    step("abort is logged", leads && all(TO_ABORT) && none(TO_STAGE), SAYS_ABORT, memory | STAGED);
    step("home knows no such attempt", all(RESOLVE) && none(OPEN | SEES_DECIDED), SAYS_ABORT | bar, 0);
    step("home forgets", all(WROTE[0] | WROTE[1]), 0, DECIDED | (leads ? SEES_DECIDED : 0));

    step("election", true, ELECTED, 0);
    step(
        "member's part reaches the successor",
        all(ELECTED) && none(HOME_WROTE) && !rules.contains(Rule.ONLY_ITS_ISSUER_HONOURS_A_SERIES),
        STAGED | HOME_VOTE,
        0);
    step("successor polls", all(ELECTED | STAGED), POLL, 0);
    step(
        "successor commits",
        all(ELECTED | STAGED | POLLED[0] | POLLED[1]) && allYes,
        DECIDED | HOME_WROTE | SAYS_COMMIT,
        STAGED);
    step("successor aborts", all(ELECTED | STAGED | POLL_SAYS_NO), 0, STAGED);
    step("successor knows none", all(ELECTED | RESOLVE) && none(STAGED | DECIDED), SAYS_ABORT, 0);

    for (int i = 0; i < 2; i++) {
      String shard = "shard " + i;
      boolean has = all(PREPARED[i]);
      boolean firm = obeys(Rule.NO_FIRM_VOTE_AFTER_A_POLL, none(POLLED[i]));
      step("member's part is prepared by " + shard, none(WROTE[i]), PREPARED[i], 0);
      step(shard + " votes", has, YES[i] | (firm ? FIRM[i] : 0), 0);
      step(shard + " is polled", all(POLL), POLLED[i] | (has ? YES[i] : POLL_SAYS_NO), 0);
      step(shard + " asks", has, RESOLVE, 0);
      step(shard + " writes", has && all(SAYS_COMMIT), WROTE[i], PREPARED[i]);
      step(shard + " drops its part", has && all(SAYS_ABORT), 0, PREPARED[i]);
    }
    return List.copyOf(steps);
  }

  /** Once it is answered or written anywhere, every shard has its part, locked or written. */
  boolean isAtomic(long state) {
    now = state;
    return none(ANSWERED | HOME_WROTE | WROTE[0] | WROTE[1])
        || !(none(STAGED | HOME_WROTE) || none(PREPARED[0] | WROTE[0]) || none(PREPARED[1] | WROTE[1]));
  }

  String check() {
    Map<Long, Step> cameFrom = new HashMap<>(Map.of(0L, new Step("", 0, false)));
    Map<Long, List<Long>> before = new HashMap<>();
    Deque<Long> left = new ArrayDeque<>(List.of(0L));
    while (!left.isEmpty()) {
      long state = left.poll();
      if (!isAtomic(state)) return "WRONG, a part is lost: " + run(cameFrom, state);
      for (Step step : from(state)) {
        if (!step.needsMember && !step.name.equals("election")) {
          before.computeIfAbsent(step.state, unused -> new ArrayList<>()).add(state);
        }
        if (cameFrom.putIfAbsent(step.state, new Step(step.name, state, false)) == null) {
          left.add(step.state);
        }
      }
    }
    // From every state the shards must be able to free all locks, with no member and no election.
    Set<Long> stuck = new TreeSet<>(cameFrom.keySet());
    stuck.stream().filter(state -> (state & (STAGED | PREPARED[0] | PREPARED[1])) == 0).forEach(left::add);
    while (!left.isEmpty()) {
      long state = left.poll();
      if (stuck.remove(state)) left.addAll(before.getOrDefault(state, List.of()));
    }
    return stuck.isEmpty()
        ? "right in all " + cameFrom.size() + " states"
        : "WRONG, a lock stays: " + run(cameFrom, stuck.iterator().next());
  }

  static String run(Map<Long, Step> cameFrom, long last) {
    Deque<String> names = new ArrayDeque<>();
    for (long state = last; state != 0; state = cameFrom.get(state).state) {
      names.addFirst(cameFrom.get(state).name);
    }
    return String.join("; ", names);
  }

  public static void main(String[] args) {
    String whole = new DirectCommitModel(EnumSet.allOf(Rule.class)).check();
    System.out.println("With every rule: " + whole);
    boolean asExpected = whole.startsWith("right");
    for (Rule rule : Rule.values()) {
      String without = new DirectCommitModel(EnumSet.complementOf(EnumSet.of(rule))).check();
      System.out.println("Without " + rule + ": " + without);
      asExpected &= without.startsWith("WRONG");
    }
    System.exit(asExpected ? 0 : 1);
  }
}
