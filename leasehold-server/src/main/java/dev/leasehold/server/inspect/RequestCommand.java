package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.RefusedException;
import dev.leasehold.RequestId;
import dev.leasehold.internal.protocol.Fingerprints;
import dev.leasehold.internal.protocol.IssueTimes;
import dev.leasehold.internal.protocol.RecordedIds;
import dev.leasehold.internal.receipt.Finding;
import dev.leasehold.internal.receipt.Receipts;
import dev.leasehold.internal.schema.Legend;
import dev.leasehold.internal.value.RefusalText;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
  private static final String UNKNOWN = "unknown";
  private static final String NOT_SO_FAR = "not-so-far";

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
   * @param code its refusal's, if that had one
   */
  record Verdict(
      String key,
      String request,
      String outcome,
      String meaning,
      @Nullable Payload result,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) String code)
      implements Report {
    Verdict(Key key, RequestId id, String outcome, String meaning, byte @Nullable [] result) {
      this(
          Names.of(key),
          Names.of(id),
          outcome,
          meaning,
          Payload.of(Legend.strip(Value.of(result)).bytes()),
          "");
    }

    static Verdict of(Key key, Receipt receipt) {
      String meaning =
          switch (receipt.effect()) {
            case APPLIED -> "It happened, once.";
            case REFUSED -> "It ran and refused, and changed nothing.";
            case FAILED -> "It ran and threw, and changed nothing.";
          };
      String outcome = Terminal.word(receipt.effect());
      if (!Fingerprints.lacksResult(receipt) && receipt.outcome() == Receipt.Outcome.REFUSED) {
        RefusedException refusal = RefusalText.read(Value.of(receipt.result()));
        Payload reason =
            Payload.of(String.valueOf(refusal.getMessage()).getBytes(StandardCharsets.UTF_8));
        return new Verdict(
            Names.of(key), Names.of(receipt.id()), outcome, meaning, reason, refusal.code());
      } else if (!Fingerprints.lacksResult(receipt)) {
        byte[] result = receipt.effect() == receipt.outcome() ? receipt.result() : null;
        return new Verdict(key, receipt.id(), outcome, meaning, result);
      }
      String why =
          receipt.result() == null
              ? " Its result was erased with the key."
              : " It returned a large value, which is not kept.";
      return new Verdict(key, receipt.id(), outcome, meaning + why, null);
    }

    Verdict adding(String remark) {
      return new Verdict(key, request, outcome, meaning + " " + remark, result, code);
    }

    @Override
    public void print(Terminal terminal) {
      List<List<?>> rows =
          new ArrayList<>(
              List.of(row("key", key), row("request", request), row("outcome", outcome)));
      if (result != null) {
        rows.add(row(outcome.equals("applied") ? "result" : "reason", result.shown()));
      }
      if (!code.isEmpty()) {
        rows.add(row("code", code));
      }
      terminal.table(rows);
      terminal.line("");
      terminal.line(meaning);
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    Key key = Names.key(name);
    // A space in front may be a part of the name, or have been pasted with it.
    Verdict found = verdict(inquiry, key, Names.requestId(idText));
    if (found.outcome.equals(NOT_SO_FAR) && idText.matches("(?s)\\s+[^\\s@].*")) {
      Verdict without = verdict(inquiry, key, Names.requestId(idText.strip()));
      return without.outcome.equals(NOT_SO_FAR) ? found : without;
    }
    return found;
  }

  /** On a partner of a recorded transaction, its id may have named a later request too. */
  private static Verdict verdict(Inquiry inquiry, Key key, RequestId given, Receipt receipt)
      throws IOException {
    if (!RecordedIds.isMarked(given)
        || !RecordedIds.isOriginal(receipt)
        || RecordedIds.isAppliedTo(given, List.of(key))) {
      return Verdict.of(key, receipt);
    }
    Receipt later = inquiry.findReceipt(key, RecordedIds.beside(given)).receipt();
    return later != null
        ? Verdict.of(key, later)
        : Verdict.of(key, receipt)
            .adding("That is the recorded write. No later call under its id has run on this key.");
  }

  private static Verdict verdict(Inquiry inquiry, Key key, RequestId given) throws IOException {
    RequestId id = RecordedIds.unmarked(given);
    // A receipt moves from the row to the archive and never back, so this order cannot miss it.
    Row row = inquiry.read(key);
    Receipt inRow = Receipts.inRow(row, id);
    if (inRow != null) {
      return verdict(inquiry, key, given, inRow);
    }
    Store.Lookup lookup = inquiry.findReceipt(key, id);
    long retentionMillis = inquiry.cluster.receiptRetention().toMillis();
    Finding finding = Finding.of(id, lookup, System.currentTimeMillis(), retentionMillis);
    if (finding.receipt() != null) {
      return verdict(inquiry, key, given, finding.receipt());
    }
    if (RecordedIds.isAppliedTo(given, List.of(key))) {
      return new Verdict(
          key,
          id,
          "applied",
          "It happened, once: this id comes from a record of its write. Its result is not kept.",
          null);
    }
    Receipt namesake = lookup.receipt();
    // An operator who lacks the time gives an early one, and is shown the true one.
    if (namesake != null && IssueTimes.succeeds(namesake.id(), id)) {
      return Verdict.of(key, namesake)
          .adding(
              "That is the request of the time shown. Whether an earlier request had this name, and what became of it, is unknown.");
    }
    if (finding.mayBeForgotten()) {
      return new Verdict(
          key,
          id,
          UNKNOWN,
          "It may have happened: receipts of requests issued up to "
              + Instant.ofEpochMilli(Math.max(lookup.horizonMillis(), id.issuedAtMillis()))
              + " are no longer kept.",
          null);
    }
    if (id.generated()) {
      return new Verdict(
          key,
          id,
          UNKNOWN,
          "It may have happened: the receipt of one of the library's own ids is dropped once its caller has the answer,"
              + " and a transaction keeps it on only one of its keys. Ask with each of its keys.",
          null);
    }
    return new Verdict(
        key,
        id,
        NOT_SO_FAR,
        "No request with this name has run on this key. A call that is still under way, or a retry, may yet run it."
            + (row.ledger().length == 0
                ? " The store has no trace of any write to this key; check its spelling."
                : ""),
        null);
  }
}
