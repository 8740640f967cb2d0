package dev.leasehold.server.process;

import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.disk.DiskFiles;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Ticket} {@code NAME.begin}, beside a cluster file. It is for one generation. */
public final class TicketFile implements Ticket {
  private static final String COMMENT =
      "# Lets this cluster's coordinators begin once, and is deleted then. Never keep a copy.\n";

  private static final Logger LOG = LoggerFactory.getLogger(TicketFile.class);

  private final Path clusterFile;
  private final Path file;
  private final List<String> lines;

  public TicketFile(Path clusterFile, ClusterFile cluster) {
    this.clusterFile = clusterFile;
    this.file = clusterFile.toAbsolutePath().resolveSibling(clusterFile.getFileName() + ".begin");
    this.lines =
        List.of(
            "format=1", "cluster-id=" + cluster.clusterId(), "generation=" + cluster.generation());
  }

  /** Writes the file, in place of any earlier ticket, for those who can read the cluster file. */
  public void issue() throws IOException {
    DiskFiles.replace(file, COMMENT + String.join("\n", lines) + "\n", clusterFile);
  }

  /** Returns what an operator is told of a new ticket. */
  public String instructions() {
    return "The ticket %s lets the coordinators begin once. If none of them will find it beside its cluster file, run begin here when they have started."
        .formatted(file.getFileName());
  }

  @Override
  public boolean isValid() {
    try {
      return DiskFiles.readText(file).lines().map(String::strip).toList().containsAll(lines);
    } catch (IOException absentOrUnreadable) {
      return false;
    }
  }

  /** Of a link it deletes the target, since the link could be made again. */
  @Override
  public boolean use() {
    if (!isValid()) {
      return false;
    }
    try {
      Path real = file.toRealPath();
      Files.delete(real);
      Folders.sync(real.resolveSibling("."));
      return true;
    } catch (NoSuchFileException usedByAnother) {
      return false;
    } catch (IOException e) {
      LOG.warn("{} is ignored, since it cannot be deleted ({}). Remove it", file, e.toString());
      return false;
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }
}
