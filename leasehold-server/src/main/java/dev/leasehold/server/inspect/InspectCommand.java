package dev.leasehold.server.inspect;

import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.leasehold.server.ConfigOption;
import dev.leasehold.server.config.ClusterFile;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** What the commands that look at a running cluster share: finding it, and printing the answer. */
@SuppressWarnings("NullAway.Init") // picocli sets the options
abstract class InspectCommand implements Callable<Integer> {
  @Spec CommandSpec spec;

  @Mixin ConfigOption config;

  @Option(names = "--json", description = "Prints the answer as JSON.")
  boolean json;

  abstract Report ask(Inquiry inquiry) throws IOException, InterruptedException;

  @Override
  public final Integer call() throws IOException, InterruptedException {
    ClusterFile cluster = config.read();
    Report report;
    try (Calls calls = new Calls(cluster)) {
      report = ask(new Inquiry(cluster, calls));
    }
    PrintWriter out = spec.commandLine().getOut();
    if (json && !report.equals(Report.PRINTED)) {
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
}
