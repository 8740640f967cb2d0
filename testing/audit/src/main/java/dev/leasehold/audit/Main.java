package dev.leasehold.audit;

import dev.leasehold.audit.check.Verdict;
import dev.leasehold.audit.check.WorldCheck;
import dev.leasehold.audit.cluster.Run;
import dev.leasehold.audit.cluster.Trial;
import dev.leasehold.audit.record.Records;
import dev.leasehold.audit.record.Request;
import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The audit: a check of the promises that knows only the public API and the command line. */
@CommandLine.Command(
    name = "leasehold audit",
    showDefaultValues = true,
    description = "Runs servers and members under faults, and checks all that the callers saw.")
public final class Main implements Callable<Integer> {
  @Mixin final Trial trial = new Trial();

  @Option(names = "--folder", description = "Where the run's folder is made.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps the logs and the record even if all went well.")
  boolean keep;

  @Option(names = "--check", description = "Only checks the record in an earlier run's folder.")
  @Nullable Path earlier;

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Shows this help.")
  boolean help;

  public static void main(String[] args) {
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () ->
                    ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly)));
    System.exit(new CommandLine(new Main()).execute(args));
  }

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    Verdict verdict = new Verdict();
    Run run = new Run(earlier == null ? newFolder() : earlier, verdict);
    run.note("the logs and the record are in " + run.folder());
    if (earlier == null) {
      trial.record(run);
    } else if (!Files.isDirectory(run.records())) {
      throw new IllegalArgumentException(earlier + " holds no record");
    }
    run.note("checking");
    Records records = new Records(run.records());
    IntStream.range(0, Request.WORLDS)
        .parallel()
        .forEach(
            world -> {
              WorldCheck check = new WorldCheck(verdict);
              records.read(world, "*", check::add);
              check.finish();
            });
    run.note("checked\n" + verdict);
    boolean passed = verdict.broken().isEmpty();
    if (passed && !keep && earlier == null) {
      Commands.run(List.of("rm", "-r", run.folder().toString()));
    }
    return passed ? 0 : 1;
  }

  private Path newFolder() throws IOException {
    Path folder = parent.toAbsolutePath().resolve("leasehold-audit-" + System.currentTimeMillis());
    return Files.createDirectory(folder);
  }
}
