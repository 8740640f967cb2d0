package dev.leasehold.server.replication;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A commit mark and a map as lines of text, the form in which a data folder keeps them. */
public final class FactLines {
  private static final Pattern MARK = Pattern.compile("committed (\\S+) (\\d{1,19}) (\\d{1,18})");
  private static final Pattern MAP = Pattern.compile("map ((?:[0-9a-f]{2})++) \\d+");

  private FactLines() {}

  public static String of(CommitMark mark) {
    LogPosition position = mark.position();
    return "committed " + mark.group() + " " + position.term() + " " + position.index();
  }

  public static String of(RangeMap map) {
    return withChecksum(Wire.toBytes(out -> RangeMap.put(out, map)));
  }

  /** Returns the marks among some lines. */
  public static List<CommitMark> marksIn(List<String> lines) {
    return lines.stream().map(MARK::matcher).filter(Matcher::matches).map(FactLines::mark).toList();
  }

  private static CommitMark mark(Matcher line) {
    return new CommitMark(
        GroupId.named(line.group(1)),
        new LogPosition(Long.parseUnsignedLong(line.group(2)), Long.parseLong(line.group(3))));
  }

  /** Returns the map among some lines, if there is one and its checksum is right. */
  public static @Nullable RangeMap mapIn(List<String> lines) {
    for (String line : lines) {
      Matcher map = MAP.matcher(line);
      if (map.matches()) {
        byte[] bytes = HexFormat.of().parseHex(map.group(1));
        return line.equals(withChecksum(bytes)) ? RangeMap.get(new Buffer(bytes)) : null;
      }
    }
    return null;
  }

  private static String withChecksum(byte[] map) {
    CRC32C checksum = new CRC32C();
    checksum.update(map);
    return "map " + HexFormat.of().formatHex(map) + " " + checksum.getValue();
  }
}
