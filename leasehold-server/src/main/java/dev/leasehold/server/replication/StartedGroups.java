package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.server.replication.ServerFacts.AskFacts;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.server.replication.ServerFacts.FileNumbers;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * {@link ServerFacts} as release 0.7.2 sends and reads them, in lines of text. With no line it is
 * an {@link AskFacts}.
 */
@Tag(118)
record StartedGroups(List<String> names) implements Message {
  static final Message.Reader READER = Messages.declaredIn(StartedGroups.class);

  private static final Pattern SHARDS = Pattern.compile("shards=(\\d{1,9})");
  private static final Pattern DIRECTORIES = Pattern.compile("directories=(\\d{1,9})");
  private static final Pattern COORDINATORS = Pattern.compile("coordinators (\\d{1,9}) (\\S+)");
  private static final Pattern STARTED = Pattern.compile("(shard|directory)-\\d{1,9}");

  /**
   * That release begins any empty group which no server names, so each that has a mark is named.
   */
  static StartedGroups of(ServerFacts facts) {
    List<String> lines = new ArrayList<>(List.of("shards=" + facts.file().foundingShards()));
    if (facts.isCoordinator()) {
      lines.add("directories=" + facts.file().directories());
    }
    for (CommitMark mark : facts.marks()) {
      lines.add(mark.group().toString());
      lines.add(FactLines.of(mark));
    }
    if (facts.shardMap() != null) {
      lines.add(FactLines.of(facts.shardMap()));
    }
    if (!facts.marks().isEmpty()) {
      String addresses =
          facts.coordinators().stream().map(Address::toString).collect(Collectors.joining(","));
      lines.add("coordinators " + facts.file().generation() + " " + addresses);
    }
    return new StartedGroups(lines);
  }

  /** Such a server takes no order, so it has no start. One that names a group counts as in use. */
  Optional<ServerFacts> facts() {
    Optional<Matcher> coordinators = find(COORDINATORS);
    return find(SHARDS)
        .map(
            shards ->
                new ServerFacts(
                    0,
                    find(DIRECTORIES).isPresent(),
                    new FileNumbers(number(COORDINATORS), number(SHARDS), number(DIRECTORIES)),
                    find(STARTED).isPresent(),
                    coordinators.map(line -> Address.parseList(line.group(2))).orElse(List.of()),
                    FactLines.marksIn(names),
                    FactLines.mapIn(names)));
  }

  private int number(Pattern kind) {
    return find(kind).map(line -> Integer.parseInt(line.group(1))).orElse(0);
  }

  private Optional<Matcher> find(Pattern kind) {
    return names.stream().map(kind::matcher).filter(Matcher::matches).findFirst();
  }
}
