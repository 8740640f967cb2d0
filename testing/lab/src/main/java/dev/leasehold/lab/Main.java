package dev.leasehold.lab;

import dev.leasehold.MovePolicy;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.audit.AuditCommand;
import dev.leasehold.lab.floor.FloorCommand;
import dev.leasehold.lab.micro.CallsCommand;
import dev.leasehold.lab.micro.CodecCommand;
import dev.leasehold.lab.micro.CoordinatorCommand;
import dev.leasehold.lab.micro.ExpiryCommand;
import dev.leasehold.lab.micro.IndexesCommand;
import dev.leasehold.lab.micro.ReadCommand;
import dev.leasehold.lab.micro.ShardCommand;
import dev.leasehold.lab.micro.TimersCommand;
import dev.leasehold.lab.micro.TransportCommand;
import dev.leasehold.lab.peers.PlotCommand;
import dev.leasehold.lab.run.ClusterUpCommand;
import dev.leasehold.lab.run.DemoCommand;
import dev.leasehold.lab.run.HostCommand;
import dev.leasehold.lab.run.MergeCommand;
import dev.leasehold.lab.run.ReceiveCommand;
import dev.leasehold.lab.run.RunCommand;
import dev.leasehold.lab.run.SendCommand;
import dev.leasehold.lab.run.SweepCommand;
import dev.leasehold.lab.run.WatchCommand;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;

/** The command line of the lab, the audit, the demo and the trial cluster. */
@CommandLine.Command(
    name = "leasehold",
    subcommands = {Main.Lab.class, DemoCommand.class, AuditCommand.class, Main.Trial.class})
public final class Main {
  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @CommandLine.Command(
      name = "lab",
      description = "Measures and checks a cluster under load and faults.",
      subcommands = {
        RunCommand.class,
        SweepCommand.class,
        HostCommand.class,
        MergeCommand.class,
        WatchCommand.class,
        FloorCommand.class,
        SendCommand.class,
        ReceiveCommand.class,
        PlotCommand.class,
        CoordinatorCommand.class,
        ShardCommand.class,
        TransportCommand.class,
        CallsCommand.class,
        CodecCommand.class,
        ExpiryCommand.class,
        TimersCommand.class,
        IndexesCommand.class,
        ReadCommand.class
      })
  static final class Lab {}

  @CommandLine.Command(
      name = "cluster",
      description = "Runs a cluster's servers on this machine.",
      subcommands = ClusterUpCommand.class)
  static final class Trial {}

  private Main() {}

  public static void main(String[] args) {
    Locale.setDefault(Locale.ROOT);
    System.exit(commandLine().execute(args));
  }

  static CommandLine commandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .registerConverter(Address.class, Address::parse)
        .registerConverter(MovePolicy.class, Main::policy)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              Throwable cause = unwrapped(failure);
              if (!(cause instanceof IllegalArgumentException || cause instanceof IOException)) {
                throw failure;
              }
              boolean ours =
                  cause.getClass() == IOException.class
                      || cause instanceof IllegalArgumentException;
              command.getErr().println("error: " + (ours ? cause.getMessage() : cause));
              return 1;
            });
  }

  private static MovePolicy policy(String name) {
    for (MovePolicy policy : MovePolicy.values()) {
      if (policy.name().replace('_', '-').equalsIgnoreCase(name)) {
        return policy;
      }
    }
    throw new CommandLine.TypeConversionException(
        "expected adaptive, always-move or never-move but was '" + name + "'");
  }

  private static Throwable unwrapped(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean wrapper =
        failure instanceof ExecutionException
            || failure instanceof CompletionException
            || failure instanceof UncheckedIOException;
    return wrapper && cause != null ? unwrapped(cause) : failure;
  }
}
