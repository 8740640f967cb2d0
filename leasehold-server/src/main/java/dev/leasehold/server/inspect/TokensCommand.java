package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.leasehold.internal.access.TokenTable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tokens}, and the commands that change one. */
@CommandLine.Command(
    name = "tokens",
    description = "Lists, adds and withdraws the tokens of HTTP clients.",
    subcommands = {
      TokensCommand.Show.class,
      TokensCommand.Add.class,
      TokensCommand.SetRights.class,
      TokensCommand.Rotate.class,
      TokensCommand.Withdraw.class,
      TokensCommand.Confirm.class
    })
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class TokensCommand {
  private static final String RIGHT =
      "read:TABLE, write:TABLE, history:TABLE, or run:PROCEDURE:TABLES with a table for each key,"
          + " as in run:deposit:player,guild.";

  private static final String WAITING =
      "a restore or a repair may have undone changes to them. Withdraw or mend"
          + " any that should not be as listed, and run `leasehold tokens confirm`.";

  record Line(String name, int secrets, List<String> rights) {}

  record Listing(List<Line> tokens, boolean awaitConfirmation, boolean areRefused)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      if (tokens.isEmpty()) {
        terminal.line("There are no tokens, so no HTTP request is allowed.");
      } else {
        terminal.table(
            "TOKEN,SECRETS,RIGHTS",
            tokens,
            line -> row(line.name, line.secrets, String.join(" ", line.rights)));
      }
      if (awaitConfirmation) {
        terminal.line(
            (areRefused ? "No token works, since " : "They work until this upgrade has ended, but ")
                + WAITING);
      }
    }
  }

  /** It prints the secret alone, for a script to take. */
  record Issued(String name, String secret) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line(secret);
    }
  }

  record Changed(String name, @JsonIgnore String sentence) implements Report {
    @Override
    public void print(Terminal terminal) {
      terminal.line("The token '" + name + "' " + sentence);
    }
  }

  private abstract static class OnTokens extends MemberCommand {
    abstract Report use(TokenTable tokens);

    @Override
    final Report ask(Inquiry inquiry) throws IOException, InterruptedException {
      return withMember(inquiry, member -> use(new TokenTable(member)));
    }
  }

  private abstract static class OnToken extends OnTokens {
    @Parameters(index = "0", paramLabel = "NAME", description = "The token's name, such as shop.")
    String name;
  }

  @CommandLine.Command(name = "list", description = "Lists the tokens and their rights.")
  static final class Show extends OnTokens {
    @Override
    Report use(TokenTable tokens) {
      return listingOf(tokens);
    }
  }

  private static Listing listingOf(TokenTable tokens) {
    boolean areWaiting = tokens.areWaiting();
    return new Listing(
        tokens.list().stream()
            .map(token -> new Line(token.name(), token.digests().size(), token.rights()))
            .toList(),
        areWaiting,
        areWaiting && tokens.isUpgraded());
  }

  @CommandLine.Command(
      name = "confirm",
      description = "Lets the listed tokens work again after a restore or a repair.")
  static final class Confirm extends OnTokens {
    @Override
    Report use(TokenTable tokens) {
      tokens.confirm();
      return listingOf(tokens);
    }
  }

  @CommandLine.Command(
      name = "add",
      description = "Adds a token, and prints its secret, which cannot be shown again.")
  static final class Add extends OnToken {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "RIGHT", description = RIGHT)
    List<String> rights = new ArrayList<>();

    @Override
    Report use(TokenTable tokens) {
      return new Issued(name, tokens.add(name, rights.stream().map(Names::legible).toList()));
    }
  }

  @CommandLine.Command(name = "set", description = "Replaces all of a token's rights.")
  static final class SetRights extends OnToken {
    @Parameters(index = "1..*", arity = "1..*", paramLabel = "RIGHT", description = RIGHT)
    List<String> rights = new ArrayList<>();

    @Override
    Report use(TokenTable tokens) {
      tokens.setRights(name, rights.stream().map(Names::legible).toList());
      return new Changed(name, "now has only these rights: " + String.join(" ", rights));
    }
  }

  @CommandLine.Command(
      name = "rotate",
      description = "Prints a new secret for a token. The old one works until withdraw --old.")
  static final class Rotate extends OnToken {
    @Override
    Report use(TokenTable tokens) {
      return new Issued(name, tokens.rotate(name));
    }
  }

  @CommandLine.Command(name = "withdraw", description = "Removes a token, in every member at once.")
  static final class Withdraw extends OnToken {
    @Option(names = "--old", description = "Removes only the older of its two secrets.")
    boolean old;

    @Override
    Report use(TokenTable tokens) {
      if (old) {
        tokens.withdrawOldSecret(name);
        return new Changed(name, "has only its new secret now.");
      }
      tokens.withdraw(name);
      return new Changed(name, "was withdrawn.");
    }
  }
}
