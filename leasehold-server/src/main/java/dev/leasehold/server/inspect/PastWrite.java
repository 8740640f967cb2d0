package dev.leasehold.server.inspect;

import dev.leasehold.History;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One record of a key's history, as the commands show it.
 *
 * @param value what the write left
 */
record PastWrite(
    String record,
    String time,
    String kind,
    @Nullable String procedure,
    @Nullable Integer procedureVersion,
    @Nullable String request,
    @Nullable Payload argument,
    String argumentStatus,
    List<Partner> partners,
    List<String> changes,
    @Nullable Payload value,
    @Nullable String expires) {

  /** Another key of the transaction, whose own record of it has this version. */
  record Partner(String key, long version) {}

  static PastWrite of(History.Entry<byte[]> entry) {
    boolean named = entry.kind() == History.Kind.PROCEDURE;
    return new PastWrite(
        entry.id().toString(),
        entry.time().toString(),
        Terminal.word(entry.kind()),
        named ? entry.procedure() : null,
        named ? entry.procedureVersion() : null,
        entry.request().map(Names::of).orElse(null),
        Payload.of(entry.argument()),
        Terminal.word(entry.argumentStatus()),
        entry.partners().stream()
            .map(other -> new Partner(nameOf(other), other.version()))
            .toList(),
        changes(entry.before(), entry.after()),
        Payload.of(entry.after().bytes()),
        entry.after().expiresAt().map(Instant::toString).orElse(null));
  }

  static String nameOf(History.Partner other) {
    return Names.of(new Key(other.table(), other.key()));
  }

  static List<String> changes(History.State<byte[]> before, History.State<byte[]> after) {
    List<String> changes = new ArrayList<>(Differences.between(before.bytes(), after.bytes()));
    if (after.bytes() != null && !before.expiresAt().equals(after.expiresAt())) {
      changes.add(after.expiresAt().map(at -> "expires at " + at).orElse("no longer expires"));
    }
    return changes;
  }

  /** Returns a line such as {@code bag: + sword#17, with player/bo, by trade, order-9@...}. */
  String sentence() {
    List<String> parts = new ArrayList<>();
    if (kind.equals(Terminal.word(History.Kind.ERASE))) {
      parts.add("all that came before is erased");
    } else {
      parts.add(changes.isEmpty() ? "no change" : String.join("; ", changes));
    }
    if (!partners.isEmpty()) {
      parts.add("with " + String.join(" and ", partners.stream().map(Partner::key).toList()));
    }
    parts.add("by " + (procedure != null ? procedure : kind) + shownArgument());
    if (request != null) {
      parts.add(request);
    }
    return String.join(", ", parts);
  }

  private String shownArgument() {
    if (argument != null) {
      return " " + Differences.cut(argument.shown());
    }
    boolean kept = argumentStatus.equals(Terminal.word(History.ArgumentStatus.KEPT));
    return kept ? "" : " (argument " + argumentStatus + ")";
  }
}
