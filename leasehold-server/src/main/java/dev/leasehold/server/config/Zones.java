package dev.leasehold.server.config;

import dev.leasehold.internal.actor.Address;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Which hosts may fail together. Only advice and the choice of leaders go by it, so a wrong zone
 * never costs a right answer.
 *
 * @param byHost the zone of each host, which need not run a server yet
 */
public record Zones(Map<String, String> byHost) {
  public static final Zones NONE = new Zones(Map.of());

  private static final String PREFIX = "zone.";

  public Zones {
    byHost = Collections.unmodifiableMap(new LinkedHashMap<>(byHost));
  }

  public boolean areNamed() {
    return !byHost.isEmpty();
  }

  /** Returns a server's zone. If no zones are named, each host counts as one. */
  public String of(Address server) {
    return byHost.getOrDefault(server.machine(), server.machine());
  }

  /** Returns these zones with more hosts in one. Commas or white space separate the hosts. */
  public Zones with(String zone, String hosts) {
    if (!zone.matches("[\\w.-]{1,64}")) {
      throw new IllegalArgumentException(
          "'" + zone + "' is not a zone's name; use letters, digits, dots and -");
    }
    List<String> listed =
        Arrays.stream(hosts.split("[,\\s]+")).filter(s -> !s.isEmpty()).map(Zones::host).toList();
    if (listed.isEmpty()) {
      throw new IllegalArgumentException("the zone " + zone + " lists no host");
    }
    Map<String, String> more = new LinkedHashMap<>(byHost);
    for (String host : listed) {
      String other = more.put(host, zone);
      if (other != null && !other.equals(zone)) {
        throw new IllegalArgumentException(
            "the host %s cannot be in both the zones %s and %s".formatted(host, other, zone));
      }
    }
    return new Zones(more);
  }

  private static String host(String text) {
    String host = text.replaceAll("^\\[(.*)]$", "$1");
    // An IPv6 address has two colons at least, so a single one comes before a port.
    if (!host.matches("[\\w.:%-]+") || host.matches("[^:]*:[^:]*")) {
      throw new IllegalArgumentException(
          "'" + text + "' is not a host; a zone lists hosts without their ports");
    }
    return host;
  }

  /** A server that was left out would make all that is said of its group a guess. */
  void requireCovers(Address server) {
    if (areNamed() && !byHost.containsKey(server.machine())) {
      throw new IllegalArgumentException(
          "the host %1$s is in no zone; give --zone NAME=%1$s, or add it to a zone.NAME line of the cluster file"
              .formatted(server.machine()));
    }
  }

  static Zones read(SettingsText text) {
    Zones zones = NONE;
    for (String name : text.namesStartingWith(PREFIX)) {
      Zones before = zones;
      zones = text.take(name, hosts -> before.with(name.substring(PREFIX.length()), hosts));
    }
    return zones;
  }

  Map<String, String> settings() {
    Map<String, String> settings = new LinkedHashMap<>();
    byHost.forEach((host, zone) -> settings.merge(PREFIX + zone, host, (a, b) -> a + "," + b));
    return settings;
  }
}
