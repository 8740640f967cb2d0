package dev.leasehold.lab.audit;

import dev.leasehold.audit.check.SessionCheck;
import dev.leasehold.audit.check.Verdict;
import dev.leasehold.audit.check.WorldCheck;
import dev.leasehold.audit.record.Records;
import dev.leasehold.audit.record.Request;
import dev.leasehold.audit.record.Visit;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The audit: a check of the promises that sees only what callers of the public API see. */
@CommandLine.Command(
    name = "audit",
    showDefaultValues = true,
    description = "Runs servers and members under faults, and checks all that the callers saw.")
public final class AuditCommand implements Callable<Integer> {
  @Mixin final Trial trial = new Trial();

  @Option(names = "--folder", description = "Where the run's folder is made.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep", description = "Keeps the logs and the record even if all went well.")
  boolean keep;

  @Option(names = "--check", description = "Only checks the record in an earlier run's folder.")
  @Nullable Path earlier;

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
    SessionCheck.check(Visit.readAll(run.records()), verdict);
    run.note("checked\n" + verdict);
    boolean passed = verdict.broken().isEmpty();
    if (passed && !keep && earlier == null) {
      Folders.delete(run.folder());
    }
    return passed ? 0 : 1;
  }

  private Path newFolder() throws IOException {
    Path folder = parent.toAbsolutePath().resolve("leasehold-audit-" + System.currentTimeMillis());
    return Files.createDirectory(folder);
  }
}
