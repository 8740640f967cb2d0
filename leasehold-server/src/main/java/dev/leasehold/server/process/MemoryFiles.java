package dev.leasehold.server.process;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.disk.DiskFiles;
import dev.leasehold.server.replication.FactLines;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import dev.leasehold.server.replication.log.DamagedDiskException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The files {@code commit-marks} and {@code shard-map} of a data folder. */
final class MemoryFiles implements MemoryDisk {
  private static final String MAP_FORMAT = "format=1";

  private final Path marksFile;
  private final Path mapFile;

  MemoryFiles(Path data) {
    this.marksFile = data.resolve("commit-marks");
    this.mapFile = data.resolve("shard-map");
  }

  @Override
  public List<CommitMark> readMarks() throws IOException {
    return FactLines.marksIn(
        TextFile.read(marksFile, lines -> FactLines.marksIn(lines).size() == lines.size()));
  }

  @Override
  public void writeMarks(List<CommitMark> marks) throws IOException {
    TextFile.write(marksFile, marks.stream().map(FactLines::of).toList());
  }

  @Override
  public @Nullable RangeMap readShardMap() throws IOException {
    if (!Files.exists(mapFile)) {
      return null;
    }
    List<String> lines = DiskFiles.readText(mapFile).lines().toList();
    RangeMap map = FactLines.mapIn(lines);
    if (map == null || lines.indexOf(MAP_FORMAT) != 0) {
      throw new DamagedDiskException(mapFile + " is damaged, or is not of " + MAP_FORMAT);
    }
    return map;
  }

  @Override
  public void writeShardMap(RangeMap map) throws IOException {
    DiskFiles.replace(mapFile, MAP_FORMAT + "\n" + FactLines.of(map) + "\n");
  }
}
