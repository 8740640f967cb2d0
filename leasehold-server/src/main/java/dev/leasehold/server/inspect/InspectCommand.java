package dev.leasehold.server.inspect;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that look at a running cluster share: finding it, and printing the answer. */
@SuppressWarnings("NullAway.Init") // picocli sets the options
abstract class InspectCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      defaultValue = "${env:LEASEHOLD_CONFIG}",
      description = "The cluster file. Default: LEASEHOLD_CONFIG, or else that of 'cluster up'.")
  @Nullable Path config;

  @Option(names = "--json", description = "Prints the answer as JSON.")
  boolean json;

  abstract Report ask(Inquiry inquiry) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    ClusterFile cluster =
        ClusterFile.read(config == null || config.toString().isEmpty() ? trialCluster() : config);
    Report report;
    try (Calls calls = new Calls(cluster)) {
      report = ask(new Inquiry(cluster, calls));
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json) {
      out.println(
          JsonMapper.builder()
              .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
              .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
              .build()
              .writerWithDefaultPrettyPrinter()
              .writeValueAsString(report));
    } else {
      Terminal terminal = new Terminal(out);
      report.print(terminal);
      if (!report.problems().isEmpty()) {
        terminal.line("");
        report.problems().forEach(terminal::line);
      }
    }
    out.flush();
    return report.exitStatus();
  }

  private static Path trialCluster() {
    Path file =
        Path.of(
            System.getProperty("leasehold.home", ".leasehold"),
            "cluster",
            "data",
            "cluster.properties");
    if (!Files.exists(file)) {
      throw new IllegalArgumentException(
          "Which cluster? Name its file with --config or LEASEHOLD_CONFIG, or start one with './leasehold cluster up'");
    }
    return file;
  }
}
