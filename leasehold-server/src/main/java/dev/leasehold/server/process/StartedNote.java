package dev.leasehold.server.process;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;

import dev.leasehold.server.disk.DiskFiles;
import dev.leasehold.server.disk.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the shards that have started, beside the cluster file. That is the one thing which a server
 * has when no data volume is mounted, and so the one place that can tell such a start from the
 * first. Servers that share the cluster file share this one, so lines are only ever added.
 */
final class StartedNote {
  private static final Pattern SHARD = Pattern.compile("shard-\\d{1,9}");
  private static final Logger LOG = LoggerFactory.getLogger(StartedNote.class);

  private final Path file;
  private final String prefix;
  private boolean warned;

  StartedNote(Path clusterFile, String clusterId) {
    this.file = clusterFile.toAbsolutePath().resolveSibling(clusterFile.getFileName() + ".started");
    this.prefix = clusterId + " ";
  }

  /** Returns this cluster's shards. Another cluster may have had a file of the same name. */
  List<String> read() throws IOException {
    return !Files.exists(file)
        ? List.of()
        : DiskFiles.readText(file)
            .lines()
            .filter(line -> line.startsWith(prefix))
            .map(line -> line.substring(prefix.length()).strip())
            .filter(SHARD.asMatchPredicate())
            .toList();
  }

  /** Adds the shards among some groups. The cluster file may lie where no server can write. */
  void add(Collection<String> groups) {
    List<String> missing = groups.stream().filter(SHARD.asMatchPredicate()).toList();
    try {
      List<String> noted = read();
      missing = missing.stream().filter(shard -> !noted.contains(shard)).toList();
      if (!missing.isEmpty()) {
        boolean cut = Files.exists(file) && !DiskFiles.readText(file).endsWith("\n");
        Files.writeString(file, (cut ? "\n" : "") + linesOf(missing), CREATE, APPEND, SYNC);
        Folders.sync(file.resolveSibling("."));
      }
    } catch (IOException e) {
      if (!warned) {
        warned = true;
        LOG.warn(
            "{} cannot be written ({}). Without it, servers that all start on empty folders begin a new cluster. Give it these lines:\n{}",
            file,
            e.toString(),
            linesOf(missing).strip());
      }
    }
  }

  private String linesOf(List<String> shards) {
    return shards.stream().map(shard -> prefix + shard + "\n").collect(Collectors.joining());
  }
}
