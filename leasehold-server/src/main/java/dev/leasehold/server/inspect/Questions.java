package dev.leasehold.server.inspect;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.Charset;
import java.util.function.Consumer;

/** Asks the operator, who answers on the standard input. */
final class Questions {
  private final BufferedReader answers =
      new BufferedReader(new InputStreamReader(System.in, Charset.defaultCharset()));
  private final Consumer<String> say;

  Questions(Consumer<String> say) {
    this.say = say;
  }

  /** Throws unless the answer is yes. {@code option} is what says so in a script. */
  void confirm(String question, String option) throws IOException {
    say.accept(question + " Type yes to go on.");
    String answer = answers.readLine();
    if (answer == null) {
      throw new IOException("Nothing was changed, since no answer came. A script gives " + option);
    } else if (!answer.strip().equalsIgnoreCase("yes")) {
      throw new IOException("Nothing was changed");
    }
  }
}
