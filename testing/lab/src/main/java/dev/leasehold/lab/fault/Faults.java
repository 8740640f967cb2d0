package dev.leasehold.lab.fault;

import dev.leasehold.lab.cluster.Cluster;
import dev.leasehold.lab.fleet.Fleet;
import dev.leasehold.lab.history.State;
import dev.leasehold.lab.measure.Owners;
import dev.leasehold.lab.measure.Span;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Inflicts a run's faults in order, and notes each one's seconds and recoveries. */
public final class Faults {

  private static final int HOMECOMING_SECONDS = 8;

  private final FaultOptions options;
  private final Fleet fleet;

  private final Owners owners;
  private final Agenda agenda;
  private final MemberFaults members;
  private final Injector injector;
  private final @Nullable Cluster cluster;
  private final Consumer<String> say;
  private final List<Span.Episode> episodes = new ArrayList<>();
  private String episode = "";
  private int began;

  /**
   * Readies the faults.
   *
   * @param cluster null if the servers are not the lab's
   * @param say is told what happens
   */
  public Faults(
      FaultOptions options,
      Fleet fleet,
      @Nullable Cluster cluster,
      Owners owners,
      Consumer<String> say) {
    this.options = options;
    this.fleet = fleet;
    this.cluster = cluster;
    this.owners = owners;
    this.say = say;

    agenda = new Agenda(fleet);
    members = new MemberFaults(fleet, cluster, owners, agenda, say);
    injector = new Injector(cluster, members, options.group, say);
  }

  /**
   * Inflicts the faults in order, in a span of the traffic. {@code mixed} draws new ones until its
   * end.
   */
  public List<Span.Episode> inflict(int fromSecond, int untilSecond)
      throws IOException, InterruptedException, ExecutionException {
    members.reconnectOnly(options.reconnectingPercent);
    if (options.killAtSeconds != null) {
      return loseZoneOfHosts(fromSecond, firstSecond(fromSecond, untilSecond));
    }
    Random random = new Random(State.tag(fleet.world().seed()));
    agenda.begin(firstSecond(fromSecond, untilSecond));
    if (options.upgrades) {
      injector.startUpgrade(random.nextLong());
    }
    for (int i = 0; i < options.faults.size(); i++) {
      Fault fault = options.faults.get(i);
      owners.forgetOrphans();
      members.hitAtOnce(options.victims(i));
      episode = fault.toString();
      began = fleet.second() - fromSecond;
      injector.awaitUpgrade();
      if (fault == Fault.MIXED) {
        injector.mix(Fault.mixed(), () -> fleet.second() < untilSecond, random);
      } else if (fault.target == Fault.Target.ZONE) {
        Consumer<String> nextStage =
            stage -> {
              endEpisode(fromSecond);
              episode = fault + " " + stage;
            };
        new ZoneFaults(Objects.requireNonNull(cluster), fleet, members, say, nextStage)
            .inflict(fault);
      } else if (fault == Fault.LOAD_STEPS) {
        LoadSteps.inflict(fleet, options.steps(), say);
      } else if (fault != Fault.UPGRADE) {
        injector.inflict(fault, false, random);
      }

      Thread.sleep(Injector.CALM_MILLIS);
      agenda.next(HOMECOMING_SECONDS);
      endEpisode(fromSecond);
    }
    return episodes;
  }

  /** Returns the second at which the steady part of a span ends. */
  public int firstSecond(int fromSecond, int untilSecond) {
    if (options.killAtSeconds != null) {
      return (int) Math.round(options.killAtSeconds - fleet.instantOf(0).toEpochMilli() / 1000.0);
    }
    return options.any()
        ? fromSecond + options.steadySeconds(untilSecond - fromSecond)
        : untilSecond;
  }

  /** The first episode begins with the kill, so that its figures count from then. */
  private List<Span.Episode> loseZoneOfHosts(int fromSecond, int at)
      throws IOException, InterruptedException {

    Fault fault = options.faults.get(0);
    episode = fault.toString();
    began = at - fromSecond;
    members.loseZoneOfHosts(
        fault == Fault.PAUSE_ZONE,
        at,
        () -> {
          endEpisode(fromSecond);
          episode += " members return";
        });
    agenda.next(HOMECOMING_SECONDS);
    endEpisode(fromSecond);
    return episodes;
  }

  private void endEpisode(int fromSecond) {
    int now = fleet.second() - fromSecond;
    episodes.add(new Span.Episode(episode, began, now, members.takeRecoveries()));
    began = now;
  }
}
