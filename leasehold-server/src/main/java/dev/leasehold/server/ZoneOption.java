package dev.leasehold.server;

import dev.leasehold.server.config.Zones;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The option of each command that brings new hosts into a cluster file. */
final class ZoneOption {
  @Option(
      names = "--zone",
      paramLabel = "NAME=HOST,...",
      description = "The zone of new hosts. Repeat it for each zone.")
  List<String> given = new ArrayList<>();

  Zones addedTo(Zones known) {
    Zones zones = known;
    for (String text : given) {
      String[] parts = text.split("=", 2);
      if (parts.length < 2) {
        throw new IllegalArgumentException("--zone " + text + ": write NAME=HOST,HOST");
      }
      zones = zones.with(parts[0].strip(), parts[1]);
    }
    return zones;
  }
}
