package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.inspect.ServerSurvey;
import dev.leasehold.server.process.FirstOrder;
import dev.leasehold.server.process.Ticket;
import dev.leasehold.server.process.TicketFile;
import dev.leasehold.server.replication.ServerFacts;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@CommandLine.Command(
    name = "begin",
    description =
        "Orders empty coordinators to begin, once, after init or rebuild-coordinator. It is needed"
            + " only if none of them has the ticket beside its cluster file.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
final class BeginCommand implements Callable<Integer> {
  private static final Duration LIMIT = Duration.ofMinutes(5);
  private static final Duration POLL = Duration.ofMillis(200);

  @Mixin ConfigOption config;
  @Spec CommandSpec command;

  @Option(
      names = "--without-ticket",
      description =
          "Takes your word that this is the first start after init or rebuild-coordinator. Never"
              + " put it in a start script: on lost volumes it would begin an empty cluster.")
  boolean withoutTicket;

  @Override
  public Integer call() throws IOException {
    ClusterFile cluster = config.read();
    TicketFile ticket = new TicketFile(config.path, cluster);
    try (ServerSurvey survey = new ServerSurvey(cluster)) {
      if (hasBegun(cluster, survey.ask())) {
        var unused = ticket.use();
        say("The coordinator has begun already. Nothing was changed.");
        return 0;
      }
      if (!withoutTicket && !ticket.isValid()) {
        throw new IOException(
            "There is no ticket %s for this cluster file, so it may have been used. If the cluster has run, start the coordinators on their own folders, or run rebuild-coordinator. If it has not run since init or that command, add --without-ticket"
                .formatted(ticket));
      }
      FirstOrder order = awaitServers(cluster, survey, ticket);
      if (!ticket.use() && !withoutTicket) {
        throw new IOException(
            ticket + " has just been used, or cannot be deleted. No order was given. See status");
      }
      give(order, cluster, survey);
    }
    say("Done. The coordinator has begun.");
    return 0;
  }

  /**
   * With no ticket, only the shards' servers and the gateways can show that a cluster of the first
   * generation has run, so all of them must answer.
   */
  private FirstOrder awaitServers(ClusterFile cluster, ServerSurvey survey, Ticket ticket)
      throws IOException {
    List<Address> needed =
        cluster.generation() == 1 && !ticket.isValid()
            ? Stream.concat(cluster.servers().stream(), cluster.gateways().stream()).toList()
            : cluster.coordinators();
    long endNanos = Clock.SYSTEM.nanos() + LIMIT.toNanos();
    String said = "";
    while (true) {
      Map<Address, ServerFacts> answers = survey.ask();
      Map<Address, Boolean> sawItRun = new LinkedHashMap<>();
      answers.forEach(
          (server, facts) -> sawItRun.put(server, facts.showBeginningOf(cluster.generation())));
      survey
          .askGateways()
          .forEach((gateway, seen) -> sawItRun.put(gateway, seen >= cluster.generation()));
      requireNeverBegun(sawItRun, ticket);
      List<Address> silent =
          needed.stream().filter(server -> !sawItRun.containsKey(server)).toList();
      if (silent.isEmpty()) {
        return orderFor(cluster, answers)
            .orElseThrow(
                () ->
                    new IOException(
                        "Every coordinator must run this release, with this cluster file and an empty folder. No order was given"));
      }
      if (Clock.SYSTEM.nanos() >= endNanos) {
        throw new IOException(silent + " did not answer. No order was given");
      }
      if (!said.equals(silent.toString())) {
        said = silent.toString();
        say("Waiting for " + silent + " to start.");
      }
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  private static void requireNeverBegun(Map<Address, Boolean> sawItRun, Ticket ticket)
      throws IOException {
    for (Map.Entry<Address, Boolean> answer : sawItRun.entrySet()) {
      if (answer.getValue()) {
        var unused = ticket.use();
        throw new IOException(
            "%s knows that this cluster has begun, so no order was given. If its coordinators are empty, start them on their own folders, or run rebuild-coordinator"
                .formatted(answer.getKey()));
      }
    }
  }

  private static void give(FirstOrder order, ClusterFile cluster, ServerSurvey survey)
      throws IOException {
    long endNanos = Clock.SYSTEM.nanos() + LIMIT.toNanos();
    while (true) {
      order.send(survey::tell);
      LockSupport.parkNanos(POLL.toNanos());
      Map<Address, ServerFacts> answers = survey.ask();
      if (hasBegun(cluster, answers)) {
        return;
      }
      boolean restarted = orderFor(cluster, answers).filter(now -> !now.equals(order)).isPresent();
      if (restarted || Clock.SYSTEM.nanos() >= endNanos) {
        throw new IOException(
            "The order was given, but the coordinator has not begun. See its servers' logs. If one has restarted meanwhile, run this command again with --without-ticket");
      }
    }
  }

  private static Optional<FirstOrder> orderFor(
      ClusterFile cluster, Map<Address, ServerFacts> answers) {
    return FirstOrder.of(
        cluster,
        cluster.coordinators().stream().map(answers::get).filter(Objects::nonNull).toList());
  }

  private static boolean hasBegun(ClusterFile cluster, Map<Address, ServerFacts> answers) {
    return answers.values().stream()
        .anyMatch(
            facts ->
                facts.isCoordinator()
                    && facts.hasLog()
                    && facts.file().generation() == cluster.generation());
  }

  private void say(String line) {
    PrintWriter out = command.commandLine().getOut();
    out.println(line);
    out.flush();
  }
}
