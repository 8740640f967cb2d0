package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import dev.leasehold.RequestId;
import dev.leasehold.internal.owner.Receipts;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code request}. */
@CommandLine.Command(
    name = "request",
    description = "Says whether a write happened, by its request id.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class RequestCommand extends InspectCommand {
  @Parameters(index = "0", paramLabel = "TABLE/KEY", description = "A key that it was to write.")
  String name;

  @Parameters(
      index = "1",
      paramLabel = "ID",
      description = "Its id as RequestId prints it, such as order-17@2027-01-05T12:00:00Z.")
  String idText;

  /**
   * What the store knows of a request.
   *
   * @param result what it returned if it was applied, and otherwise the reason that it gave
   */
  record Verdict(
      String key, String request, String outcome, String meaning, @Nullable Payload result)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      List<List<?>> rows =
          new ArrayList<>(
              List.of(row("key", key), row("request", request), row("outcome", outcome)));
      if (result != null) {
        rows.add(row(outcome.equals("applied") ? "result" : "reason", result.shown()));
      }
      terminal.table(rows);
      terminal.line("");
      terminal.line(meaning);
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    Key key = Names.key(name);
    RequestId id = Names.requestId(idText);
    // A receipt moves from the row to the archive and never back, so this order cannot miss it.
    Row row = inquiry.read(key);
    Receipt receipt = Receipts.inRow(row, id);
    long horizonMillis = 0;
    if (receipt == null) {
      Store.Lookup lookup = inquiry.findReceipt(key, id);
      receipt = lookup.receipt();
      horizonMillis = lookup.horizonMillis();
    }
    String outcome = "unknown";
    String meaning;
    if (receipt != null) {
      outcome = Terminal.word(receipt.outcome());
      meaning =
          switch (receipt.outcome()) {
            case APPLIED -> "It happened, once.";
            case REFUSED -> "It ran and refused, and changed nothing.";
            case FAILED -> "It ran and threw, and changed nothing.";
          };
    } else if (id.issuedAtMillis() <= horizonMillis) {
      meaning =
          "It may have happened: receipts of requests issued up to "
              + Instant.ofEpochMilli(horizonMillis)
              + " are no longer kept.";
    } else if (id.generated()) {
      meaning =
          "It may have happened: the receipt of one of the library's own ids is dropped once its caller has the answer,"
              + " and a transaction keeps it on only one of its keys. Ask with each of its keys.";
    } else {
      outcome = "not-so-far";
      meaning =
          "No request with exactly this name and time, to the millisecond, has run on this key. A call that is still under way, or a retry, may yet run it."
              + (row.ledger().length == 0
                  ? " The store has no trace of any write to this key; check its spelling."
                  : "");
    }
    return new Verdict(
        Names.of(key),
        Terminal.quote(id.toString()),
        outcome,
        meaning,
        receipt == null ? null : Payload.of(receipt.result()));
  }
}
