package dev.leasehold.internal.schema;

import dev.leasehold.internal.version.EarlierBuilds;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Tells a table's versioned codec what the entry knows of fields that linger in old values. */
public final class LingeringFields implements EarlierBuilds {
  private final SchemaEntry entry;
  private final Set<String> moved;

  public LingeringFields(SchemaEntry entry) {
    this.entry = entry;
    moved =
        Stream.concat(Stream.of(0), entry.versions().entries().keySet().stream())
            .flatMap(version -> VersionEntries.of(entry, version).places().stream())
            .flatMap(List::stream)
            .filter(line -> line.step() == Line.Step.MOVED)
            .map(Line::name)
            .collect(Collectors.toUnmodifiableSet());
  }

  @Override
  public Set<String> unsetIn(byte[] json) {
    return new StoredFields(entry, json).unsetGuests();
  }

  @Override
  public byte[] without(byte[] json, Set<String> unset) {
    return new StoredFields(entry, json).withoutUnset(unset);
  }

  @Override
  public Set<String> moved() {
    return moved;
  }
}
