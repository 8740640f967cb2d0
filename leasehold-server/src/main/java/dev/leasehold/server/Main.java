package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import picocli.CommandLine;

/** The servers' command line. */
@CommandLine.Command(
    name = "leasehold",
    description = "Sets up, runs and inspects a Leasehold cluster's servers.",
    subcommands = {InitCommand.class, CertsCommand.class})
public final class Main {
  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  private Main() {}

  public static void main(String[] args) {
    System.exit(commandLine().execute(args));
  }

  /** Returns the commands, set to report a bad setting or a failed call in one line. */
  public static CommandLine commandLine() {
    return new CommandLine(new Main())
        .registerConverter(Address.class, Address::parse)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof IllegalArgumentException
                  || failure instanceof IOException)) {
                throw failure;
              }
              command.getErr().println("error: " + describe(failure));
              return 1;
            });
  }

  private static String describe(Exception failure) {
    if (failure instanceof NoSuchFileException missing) {
      return missing.getFile() + " does not exist";
    }
    if (failure instanceof FileAlreadyExistsException present) {
      return present.getFile() + " exists already, and was left as it is";
    }
    return failure.getClass() == IOException.class || failure instanceof IllegalArgumentException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}
