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
 * Names the shards, and the generations of the coordinator, that have started, beside the cluster
 * file. That is the one thing which a server has when no data volume is mounted, and so the one
 * place that can tell such a start from the first. Servers that share the cluster file share this
 * one, so lines are only ever added.
 */
final class StartedNote {
  private static final String GENERATION = "generation-";
  private static final Pattern NAME = Pattern.compile("(shard|generation)-\\d{1,9}");
  private static final Logger LOG = LoggerFactory.getLogger(StartedNote.class);

  private final Path file;
  private final String prefix;
  private List<String> warnedOf = List.of();

  StartedNote(Path clusterFile, String clusterId) {
    this.file = clusterFile.toAbsolutePath().resolveSibling(clusterFile.getFileName() + ".started");
    this.prefix = clusterId + " ";
  }

  /** Returns the name that stands for a coordinator. */
  static String nameOf(int generation) {
    return GENERATION + generation;
  }

  /** Whether these names are of a cluster that has had a shard, and has not been rebuilt since. */
  static boolean showsUse(List<String> names, int generation) {
    return names.contains(nameOf(generation))
        && names.stream().anyMatch(name -> !name.startsWith(GENERATION));
  }

  /** Returns this cluster's names. Another cluster may have had a file of the same name. */
  List<String> read() throws IOException {
    return !Files.exists(file)
        ? List.of()
        : DiskFiles.readText(file)
            .lines()
            .filter(line -> line.startsWith(prefix))
            .map(line -> line.substring(prefix.length()).strip())
            .filter(NAME.asMatchPredicate())
            .toList();
  }

  /**
   * Adds the shards and generations among some names. The cluster file may lie where no server can
   * write.
   */
  void add(Collection<String> groups) {
    List<String> missing = groups.stream().filter(NAME.asMatchPredicate()).toList();
    try {
      List<String> noted = read();
      missing = missing.stream().filter(shard -> !noted.contains(shard)).toList();
      if (!missing.isEmpty()) {
        boolean cut = Files.exists(file) && !DiskFiles.readText(file).endsWith("\n");
        Files.writeString(file, (cut ? "\n" : "") + linesOf(missing), CREATE, APPEND, SYNC);
        Folders.sync(file.resolveSibling("."));
      }
    } catch (IOException e) {
      if (!warnedOf.containsAll(missing)) {
        warnedOf = missing;
        LOG.warn(
            "{} cannot be written ({}). Without it, servers that all start on empty folders begin a new cluster. Give it these lines:\n{}",
            file,
            e.toString(),
            linesOf(missing).strip());
      }
    }
  }

  @Override
  public String toString() {
    return file.toString();
  }

  private String linesOf(List<String> shards) {
    return shards.stream().map(shard -> prefix + shard + "\n").collect(Collectors.joining());
  }
}
