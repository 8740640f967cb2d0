package dev.leasehold.server.reshape;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.protocol.Timing;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.rpc.MapMessages.MapIs;
import dev.leasehold.internal.rpc.Rpc;
import dev.leasehold.server.reshape.PlanMessages.Progress;
import dev.leasehold.server.reshape.PlanMessages.Report;
import dev.leasehold.server.reshape.PlanMessages.Survey;
import dev.leasehold.store.Call;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out one tier's {@link Plan}, at the lease group's leader. Each decision is logged before
 * any group hears of it, so the next leader goes on from there.
 */
public final class Reshaper {
  private static final Logger LOG = LoggerFactory.getLogger(Reshaper.class);
  private static final long SURVEY_GAP_NANOS = 50 * Timing.MILLISECOND_NANOS;

  /** How long a new group serves its first keys before it is given more. */
  private static final long WARM_UP_NANOS = 1500 * Timing.MILLISECOND_NANOS;

  private static final long TELL_GAP_NANOS = 2 * Timing.SECOND_NANOS;

  private final Env env;
  private final Tier tier;
  private final RangeMap listed;
  private final IntFunction<List<Address>> addresses;
  private final Supplier<Plan> plans;
  private final BiConsumer<Plan, Runnable> log;
  private final PeerGroups peers;
  private final List<Call> calls = new ArrayList<>();
  private final Map<Integer, Report> reports = new HashMap<>();
  private Predicate<GroupId> mayGetKeys = group -> true;
  private boolean logging;
  private long nextSurveyNanos;
  private long nextTellNanos;
  private long copied;

  /**
   * Begins a leader's term.
   *
   * @param file the cluster file's layout
   * @param plans gives the plan that was last applied
   * @param log logs a plan, and runs the task once it has been applied
   */
  public Reshaper(
      Env env,
      Rpc rpc,
      Tier tier,
      Layout file,
      Supplier<Plan> plans,
      BiConsumer<Plan, Runnable> log) {
    this.env = env;
    this.tier = tier;
    this.listed = file.map(tier);
    IntFunction<List<Address>> inFile = addressesIn(file, tier);
    this.addresses = group -> rpc.book().of(GroupId.of(tier, group), inFile.apply(group));
    this.plans = plans;
    this.log = log;
    this.peers = new PeerGroups(rpc, tier, addresses);
  }

  /** Has it begin no move to a group until that group may hold keys. */
  public Reshaper movingOnlyTo(Predicate<GroupId> allowed) {
    mayGetKeys = allowed;
    return this;
  }

  /** Returns each group's replicas as a cluster file has them, or none. */
  public static IntFunction<List<Address>> addressesIn(Layout file, Tier tier) {
    return tier == Tier.SHARDS ? file.shardMap()::replicas : file::listedPartition;
  }

  /** Whether a plan is on its way into the log, so that no other may follow yet. */
  public boolean isLogging() {
    return logging;
  }

  public Progress progress(String problem) {
    return new Progress(current(), copied, problem);
  }

  public void change(SortedMap<Integer, List<Address>> changes, Consumer<Progress> reply) {
    Plan plan;
    try {
      plan = current().with(changes);
    } catch (IllegalArgumentException refused) {
      reply.accept(progress(String.valueOf(refused.getMessage())));
      return;
    }
    decide(plan, () -> reply.accept(progress("")));
  }

  /** Hears a group's map. It is newer after a move, and after the coordinator was rebuilt. */
  public void heard(RangeMap map) {
    if (!logging && map.version() > plans.get().map().version()) {
      decide(plans.get().at(map), () -> {});
    }
  }

  /** Does what is due, and returns when to call it again. */
  public long run(long now) {
    Plan plan = plans.get();
    if (plan.isDone() && plan.map().version() == 0 && !listed.isAmended()) {
      return Long.MAX_VALUE;
    }
    if (now >= nextTellNanos) {
      nextTellNanos = now + TELL_GAP_NANOS;
      tell(plan.map());
    }
    if (plan.isDone() && !logging) {
      finishRemovals(plan.map());
    }
    if (plan.isDone() || logging || !calls.isEmpty()) {
      return nextTellNanos;
    }
    if (now < nextSurveyNanos) {
      return Math.min(nextSurveyNanos, nextTellNanos);
    }
    nextSurveyNanos = now + SURVEY_GAP_NANOS;
    Plan possible = plan.withoutRemovedGroups();
    if (possible.equals(plan)) {
      survey(plan);
    } else {
      decide(possible, () -> {});
    }
    return nextTellNanos;
  }

  /** A group must hear of a removal, and one that has lost its disks must hear of its ranges. */
  private void tell(RangeMap map) {
    for (int group = 0; group < Math.max(map.groups().size(), listed.groups().size()); group++) {
      if (!map.removed(group)) {
        for (Address replica :
            addresses.apply(group).isEmpty() ? map.replicas(group) : addresses.apply(group)) {
          env.send(replica, new MapIs(tier, map));
        }
      }
    }
  }

  /** Between moves all groups are asked, in case an earlier coordinator left one under way. */
  private void survey(Plan plan) {
    RangeMap map = plan.map();
    Move move = plan.move();
    List<Integer> groups =
        move != null
            ? List.of(move.from())
            : IntStream.range(0, map.groups().size())
                .filter(group -> !map.removed(group) && !hasLeft(group, map))
                .boxed()
                .toList();
    for (int group : groups) {
      calls.add(
          peers
              .get(group, map)
              .call(
                  new Survey(group, map, move),
                  reply -> {
                    Report report = (Report) reply;
                    reports.put(group, report);
                    if (report.map().version() > map.version()) {
                      heard(report.map());
                    } else if (reports.size() == groups.size()) {
                      surveyed(plan, report);
                    }
                  }));
    }
  }

  /**
   * A rebuilt coordinator's map may lack the last step of a removal that the file shows as done.
   */
  private boolean hasLeft(int group, RangeMap map) {
    return group < listed.groups().size()
        && listed.replicas(group).isEmpty()
        && !map.owners().contains(group);
  }

  private void finishRemovals(RangeMap map) {
    for (int group = 0; group < map.groups().size() && !logging; group++) {
      if (map.version() > 0 && !map.removed(group) && hasLeft(group, map)) {
        change(new TreeMap<>(Map.of(group, List.of())), progress -> {});
      }
    }
  }

  private void surveyed(Plan plan, Report last) {
    copied = last.copied();
    boolean quiet =
        reports.values().stream()
            .allMatch(report -> !report.moving() && report.map().version() == plan.map().version());
    Plan now = current();
    Plan next =
        plan.move() == null && quiet
            ? now.next(
                group ->
                    !hasLeft(group, plan.map())
                        && Objects.requireNonNull(reports.get(group)).needed())
            : now;
    endSurvey();
    Move move = next.move();
    if (!next.equals(now) && (move == null || mayGetKeys.test(GroupId.of(tier, move.to())))) {
      decide(next, () -> {});
    }
  }

  /** Returns the plan with the addresses of the servers that have replaced others since. */
  private Plan current() {
    Plan plan = plans.get();
    return new Plan(
        PeerGroups.withListedAddresses(plan.map(), addresses), plan.changes(), plan.move());
  }

  private void endSurvey() {
    calls.forEach(Call::cancel);
    calls.clear();
    reports.clear();
  }

  private void decide(Plan plan, Runnable then) {
    endSurvey();
    logging = true;
    boolean warming = !plans.get().map().owners().containsAll(plan.map().owners());
    log.accept(
        plan,
        () -> {
          logging = false;
          copied = 0;
          nextSurveyNanos = warming ? env.clock().nanos() + WARM_UP_NANOS : 0;
          nextTellNanos = 0;
          LOG.info(
              "The map of {} is at version {}; changing {}",
              tier.name().toLowerCase(Locale.ROOT),
              plan.map().version(),
              plan.changes().keySet());
          then.run();
        });
  }
}
