package dev.leasehold.server.inspect;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Page;
import dev.leasehold.Table;
import dev.leasehold.store.Scan;
import java.io.IOException;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import picocli.CommandLine;

/** {@code tables}. */
@CommandLine.Command(name = "tables", description = "Lists the tables in which a key has a value.")
public final class TablesCommand extends MemberCommand {
  record Tables(List<String> tables) implements Report {
    @Override
    public void print(Terminal terminal) {
      tables.forEach(table -> terminal.line(Terminal.quote(table)));
    }
  }

  @Override
  Report ask(Inquiry inquiry) throws IOException {
    try (Leasehold member = join(inquiry.cluster, 1)) {
      Table<byte[]> catalogue = member.table(Scan.TABLES, Codecs.raw());
      SortedSet<String> names = new TreeSet<>();
      String after = null;
      do {
        String at = after;
        Page<String> page = patiently(() -> catalogue.keys("", at, Scan.MOST_KEYS));
        names.addAll(page.items());
        after = page.next();
      } while (after != null);
      names.remove(Scan.TABLES);
      return new Tables(
          names.stream().filter(name -> hasKeys(member.table(name, Codecs.raw()))).toList());
    }
  }
}
