package dev.leasehold.lab.process;

import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The lab's three zones, among which the members and each group's servers take turns. To cut a link
 * between two, the kernel tells their packets apart by the group id of the process that sends them.
 */
public final class Zones {
  public static final int COUNT = 3;

  private static final int FIRST_GROUP_ID = 47_400;
  private static final Pattern NUMBER = Pattern.compile("\\d+$");
  private static final Pattern SOCKET =
      Pattern.compile(":(\\d+) +\\S+:(\\d+|\\*) +users:.*?pid=(\\d+),");

  private Zones() {}

  public static int of(int number) {
    return number % COUNT;
  }

  /** Returns the zone of a process, by the number that ends its name. */
  public static int of(String name) {
    Matcher number = NUMBER.matcher(name);
    return number.find() ? of(Integer.parseInt(number.group())) : 0;
  }

  /** Returns the words that run a process under its zone's group id, which takes root. */
  static List<String> marking(String name) {
    return List.of("setpriv", "--keep-groups", "--regid=" + (FIRST_GROUP_ID + of(name)));
  }

  /** Drops every packet between the marked processes of two zones, also of those that restart. */
  public static void cutLink(int one, int other) throws IOException {
    List<MatchResult> sockets =
        SOCKET.matcher(Commands.run(List.of("ss", "-Htanp"))).results().toList();
    Path rules = Files.createTempFile("zones", ".nft");
    try {
      Files.writeString(
          rules,
          "table inet zones { chain out { type filter hook output priority 0;\n"
              + dropping(one, other, sockets)
              + dropping(other, one, sockets)
              + "}\n}\n");
      Commands.run(List.of("nft", "-f", rules.toString()));
    } finally {
      Files.delete(rules);
    }
  }

  /** A port that only dials may be another process's too, so such sockets go by both ports. */
  private static String dropping(int from, int to, List<MatchResult> sockets) throws IOException {
    Set<String> listening = new TreeSet<>();
    Set<String> connected = new TreeSet<>();
    for (MatchResult socket : sockets) {
      Path process = Path.of("/proc", socket.group(3));
      if (!Files.getAttribute(process, "unix:gid").equals(FIRST_GROUP_ID + to)) {
        continue;
      }
      if (socket.group(2).equals("*")) {
        listening.add(socket.group(1));
      } else {
        connected.add(socket.group(2) + " . " + socket.group(1));
      }
    }
    if (connected.isEmpty()) {
      throw new IOException("No process is marked as zone " + to + "'s; only 'lab run' marks them");
    }
    return "meta skgid %1$d tcp dport {%2$s} drop%nmeta skgid %1$d tcp sport . tcp dport {%3$s} drop%n"
        .formatted(FIRST_GROUP_ID + from, String.join(",", listening), String.join(",", connected));
  }

  public static void mendLink() {
    Commands.run(List.of("nft", "delete table inet zones"));
  }
}
