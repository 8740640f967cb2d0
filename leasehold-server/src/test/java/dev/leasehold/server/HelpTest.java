package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A script takes status 0 for work done, so a value must never pass for a request for help. */
class HelpTest {
  private final StringWriter output = new StringWriter();

  private int run(String... words) {
    PrintWriter out = new PrintWriter(output, true);
    return Main.commandLine().setOut(out).setErr(out).execute(words);
  }

  static Set<String> commands() {
    return Main.commandLine().getSubcommands().keySet();
  }

  @ParameterizedTest
  @MethodSource("commands")
  void onlyTheWholeWordAsksForHelp(String command) {
    assertThat(run(command, "-h")).isZero();
    assertThat(output.toString()).contains("Usage: leasehold " + command);
    assertThat(run(command, "-hawk-")).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"-hawk-", "-h", "--help", "-h=true"})
  void aPutOfSuchAValueFails(String value) {
    assertThat(run("put", "name/ada", value)).isEqualTo(2);
  }
}
