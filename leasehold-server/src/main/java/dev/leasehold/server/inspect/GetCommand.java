package dev.leasehold.server.inspect;

import static dev.leasehold.server.inspect.Terminal.row;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.leasehold.internal.value.ExpiryHeader;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Parameters;

/** {@code get}. */
@CommandLine.Command(name = "get", description = "Shows a key's committed value, from the store.")
@SuppressWarnings("NullAway.Init") // picocli sets the options
public final class GetCommand extends InspectCommand {
  @Parameters(paramLabel = "TABLE/KEY", description = "Such as inventory/ada.")
  String name;

  record Stored(
      String key,
      @Nullable Long version,
      @Nullable Payload value,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable String expires)
      implements Report {
    @Override
    public void print(Terminal terminal) {
      if (value == null) {
        terminal.line(key + " has no value.");
      } else {
        var rows =
            new ArrayList<>(
                List.of(
                    row("key", key),
                    row("version", version),
                    row("bytes", value.bytes()),
                    row("value", value.shown())));
        if (expires != null) {
          rows.add(row("expires", expires));
        }
        terminal.table(rows);
      }
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    Key key = Names.key(name);
    Row row = inquiry.read(key);
    long expiresMillis = ExpiryHeader.millis(row.value());
    return new Stored(
        Names.of(key),
        row.value() == null ? null : row.version(),
        Payload.of(row.value()),
        expiresMillis == ExpiryHeader.NEVER
            ? null
            : Instant.ofEpochMilli(expiresMillis).toString());
  }
}
