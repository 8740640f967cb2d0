package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.entity.LogEntry;
import dev.leasehold.server.disk.DiskFiles;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.log.FileLog;
import dev.leasehold.server.replication.log.VoteFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.OptionalLong;

/** A replica's folder, as the {@link RestartRule} sees it. */
final class GroupFolder implements ReplicaDisk {
  private final VoteFile votes;
  private final Path refillingFile;
  private final FileLog log;
  private volatile boolean refilling;

  GroupFolder(Path folder, VoteFile votes, FileLog log) {
    this.refillingFile = folder.resolve("refilling");
    this.votes = votes;
    this.log = log;
    this.refilling = Files.exists(refillingFile);
  }

  /** Creates a replica's folder, or checks that it is not another group's. */
  static Path take(ReplicaSettings settings, String clusterId) throws IOException {
    Path folder = Folders.create(settings.folder());
    Path file = folder.resolve("group");
    String group = settings.group() + " of cluster " + clusterId;
    if (!Files.exists(file)) {
      DiskFiles.replace(file, group + "\n");
    }
    String found = DiskFiles.readText(file).strip();
    if (!found.equals(group)) {
      throw new IOException(
          "%s belongs to %s, not to %s. Put the right folder there."
              .formatted(folder, found, group));
    }
    // JRaft would make this folder without syncing its name.
    Folders.create(settings.snapshotFolder());
    return folder;
  }

  @Override
  public long term() {
    return votes.getTerm();
  }

  @Override
  public void withholdVotes(boolean withheld) {
    votes.withhold(withheld);
  }

  @Override
  public long lastIndex() {
    return log.getLastLogIndex();
  }

  @Override
  public OptionalLong takeSyncNanos() {
    return log.writes.takeNanos();
  }

  @Override
  public long lastEntryTerm() {
    LogEntry last = log.getEntry(lastIndex());
    return last == null ? 0 : last.getId().getTerm();
  }

  @Override
  public boolean isRefilling() {
    return refilling;
  }

  @Override
  public void setRefilling(boolean wanted) {
    if (wanted == refilling) {
      return;
    }
    try {
      if (wanted) {
        DiskFiles.open(refillingFile).close();
      } else {
        Files.delete(refillingFile);
        Folders.sync(refillingFile.resolveSibling("."));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    refilling = wanted;
  }
}
