package dev.leasehold.server;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Release;
import dev.leasehold.server.inspect.ChangesCommand;
import dev.leasehold.server.inspect.ClearCommand;
import dev.leasehold.server.inspect.ConsumersCommand;
import dev.leasehold.server.inspect.EventsCommand;
import dev.leasehold.server.inspect.EvictCommand;
import dev.leasehold.server.inspect.ExplainCommand;
import dev.leasehold.server.inspect.ExportCommand;
import dev.leasehold.server.inspect.GetCommand;
import dev.leasehold.server.inspect.HistoryCommand;
import dev.leasehold.server.inspect.HotKeysCommand;
import dev.leasehold.server.inspect.ImportCommand;
import dev.leasehold.server.inspect.IndexCommand;
import dev.leasehold.server.inspect.KeepChangesCommand;
import dev.leasehold.server.inspect.KeepHistoryCommand;
import dev.leasehold.server.inspect.KeysCommand;
import dev.leasehold.server.inspect.MembersCommand;
import dev.leasehold.server.inspect.MigrateCommand;
import dev.leasehold.server.inspect.QueryCommand;
import dev.leasehold.server.inspect.RepairCommand;
import dev.leasehold.server.inspect.RequestCommand;
import dev.leasehold.server.inspect.RestoreKeyCommand;
import dev.leasehold.server.inspect.SchemaCommand;
import dev.leasehold.server.inspect.SlowCallsCommand;
import dev.leasehold.server.inspect.StatusCommand;
import dev.leasehold.server.inspect.TablesCommand;
import dev.leasehold.server.inspect.Terminal;
import dev.leasehold.server.inspect.TimersCommand;
import dev.leasehold.server.inspect.TokensCommand;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine;

/** The servers' command line. */
@CommandLine.Command(
    name = "leasehold",
    version = "Leasehold " + Release.NAME,
    description = "Sets up, runs and inspects a Leasehold cluster's servers.")
public final class Main {
  @CommandLine.Option(
      names = {"-h", "--help"},
      usageHelp = true,
      scope = CommandLine.ScopeType.INHERIT,
      description = "Shows this help.")
  boolean help;

  @CommandLine.Option(
      names = {"-V", "--version"},
      versionHelp = true,
      description = "Shows the release.")
  boolean version;

  private Main() {}

  public static void main(String[] args) {
    // JRaft narrates each heartbeat that fails; the replicas log what an operator needs.
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.log.com.alipay", "error");
    // It takes a vote that the restart rule withholds for a disk's failure.
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.log.com.alipay.sofa.jraft.core.NodeImpl", "off");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showDateTime", "true");
    System.getProperties()
        .putIfAbsent("org.slf4j.simpleLogger.dateTimeFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX");
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.showShortLogName", "true");
    if (args.length > 0 && args[0].equals("server")) {
      ServerJvm.prepare();
      // Looking at all the other commands would put a restart off by half a second.
      System.exit(commandLine(List.of(ServerCommand.class)).execute(args));
    }
    System.exit(commandLine().execute(args));
  }

  /** Returns the commands, set to report a bad setting or a failed call in one line. */
  public static CommandLine commandLine() {
    return commandLine(
        List.of(
            InitCommand.class,
            ServerCommand.class,
            BeginCommand.class,
            StatusCommand.class,
            MembersCommand.class,
            ExplainCommand.class,
            GetCommand.class,
            RequestCommand.class,
            HotKeysCommand.class,
            SlowCallsCommand.class,
            EvictCommand.class,
            TablesCommand.class,
            SchemaCommand.class,
            MigrateCommand.class,
            KeysCommand.class,
            IndexCommand.class,
            QueryCommand.class,
            RepairCommand.Put.class,
            RepairCommand.Delete.class,
            RepairCommand.Erase.class,
            ClearCommand.class,
            HistoryCommand.class,
            KeepHistoryCommand.class,
            ChangesCommand.class,
            KeepChangesCommand.class,
            EventsCommand.class,
            ConsumersCommand.class,
            RestoreKeyCommand.class,
            TimersCommand.class,
            TokensCommand.class,
            ExportCommand.class,
            ImportCommand.class,
            ReplaceCommand.class,
            GrowCommand.class,
            AddShardCommand.class,
            RemoveShardCommand.class,
            PartitionsCommand.class,
            TrustDiskCommand.class,
            RebuildCoordinatorCommand.class,
            BackupCommand.class,
            RestoreCommand.class,
            CertsCommand.class));
  }

  private static CommandLine commandLine(List<Class<?>> subcommands) {
    CommandLine commands = new CommandLine(new Main());
    subcommands.forEach(commands::addSubcommand);
    CommandLine.IParameterExceptionHandler usual = commands.getParameterExceptionHandler();
    return commands
        .setParameterExceptionHandler(
            (mistake, words) -> usual.handleParseException(withoutUrl(mistake), words))
        // One of the library's request ids starts with @, and so may a table's name.
        .setExpandAtFiles(false)
        // Otherwise any word that starts with -h would ask for help.
        .setPosixClusteredShortOptionsAllowed(false)
        .setExecutionStrategy(Main::runAndCheckOutput)
        .registerConverter(Address.class, Address::parse)
        .setExecutionExceptionHandler(
            (failure, command, parsed) -> {
              if (!(failure instanceof IllegalArgumentException
                  || failure instanceof IOException
                  || failure instanceof UncheckedIOException)) {
                throw failure;
              }
              command.getErr().println("error: " + Terminal.safe(describe(failure)));
              return 1;
            });
  }

  /** Java's printing streams swallow their errors, and a script would trust a file that is cut. */
  private static int runAndCheckOutput(CommandLine.ParseResult parsed) {
    for (var inner = parsed.subcommand(); inner != null; inner = inner.subcommand()) {
      requireNoArgumentBesideHelp(inner);
    }
    int status = new CommandLine.RunLast().execute(parsed);
    CommandLine command = parsed.commandSpec().commandLine();
    if (parsed.asCommandLineList().stream().anyMatch(each -> each.getOut().checkError())
        || System.out.checkError()) {
      command
          .getErr()
          .println("error: the output could not be written whole. Whatever was changed stays so");
      return 1;
    }
    return status;
  }

  /** The word may have been meant as a value, and then status 0 would say that it was written. */
  private static void requireNoArgumentBesideHelp(CommandLine.ParseResult command) {
    if (command.isUsageHelpRequested() && !command.matchedPositionals().isEmpty()) {
      throw new CommandLine.ParameterException(
          command.commandSpec().commandLine(),
          "Nothing was done, since -h and --help ask for help. If that was a value, put -- before it");
    }
  }

  /** A complaint quotes the words that were not understood, and a URL may hold a password. */
  private static CommandLine.ParameterException withoutUrl(CommandLine.ParameterException mistake) {
    String message = String.valueOf(mistake.getMessage());
    String hidden = message.replaceAll("(?s)(jdbc:)?postgres(ql)?:.*", "(a URL, not shown)");
    return hidden.equals(message)
        ? mistake
        : new CommandLine.ParameterException(mistake.getCommandLine(), hidden);
  }

  static String describe(Throwable failure) {
    if (failure instanceof UncheckedIOException) {
      return String.valueOf(failure.getMessage());
    }
    if (failure instanceof NoSuchFileException missing) {
      return missing.getFile() + " does not exist";
    }
    if (failure instanceof FileAlreadyExistsException present) {
      return present.getFile() + " exists already, and was left as it is";
    }
    if (failure instanceof FileSystemException refused) {
      return refused.getFile()
          + ": "
          + Objects.requireNonNullElse(
              refused.getReason(),
              refused instanceof AccessDeniedException
                  ? "Permission denied"
                  : refused.getClass().getSimpleName());
    }
    return failure.getClass() == IOException.class
            || failure instanceof DamagedDiskException
            || failure instanceof IllegalArgumentException
        ? String.valueOf(failure.getMessage())
        : failure.toString();
  }
}
