package dev.leasehold.server.replication.log;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftMetaStorageOptions;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import dev.leasehold.internal.member.Invariant;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.function.Consumer;

/** A replica's term and its vote in that term, synced before either is used. */
public final class VoteFile implements RaftMetaStorage {
  private static final int KIND = 0x4C485654; // "LHVT"

  public final Writes writes = new Writes();

  private final Path path;
  private final Consumer<Throwable> onFailure;
  private volatile long term;
  private volatile boolean withheld;
  private volatile PeerId vote = PeerId.emptyPeer();

  /** Reads the file, or creates it; {@code onFailure} is told when a later write fails. */
  public VoteFile(Path path, Consumer<Throwable> onFailure) throws IOException {
    this.path = path;
    this.onFailure = onFailure;
    try (FileChannel file = DiskFiles.open(path)) {
      Buffer in = Sector.read(path, file, KIND);
      if (in != null) {
        term = in.readLong();
        vote = PeerId.parsePeer(Wire.getString(in));
      }
    }
  }

  /** While votes are withheld none is stored, so JRaft casts none, even for itself. */
  public void withhold(boolean votes) {
    withheld = votes;
  }

  @Override
  public boolean setTermAndVotedFor(long newTerm, PeerId newVote) {
    if (withheld && !newVote.isEmpty()) {
      return false;
    }
    writes.begin();
    try (FileChannel file = DiskFiles.open(path)) {
      Invariant.check(newTerm >= term, "a replica's term never falls");
      Invariant.check(
          newTerm > term || vote.isEmpty() || vote.equals(newVote),
          "a replica has one vote in a term");
      Sector.write(file, KIND, out -> Wire.putString(out.writeLong(newTerm), newVote.toString()));
      term = newTerm;
      vote = newVote;
      return true;
    } catch (IOException | IllegalStateException e) {
      onFailure.accept(e);
      return false;
    } finally {
      writes.end();
    }
  }

  @Override
  public boolean setTerm(long newTerm) {
    return setTermAndVotedFor(newTerm, vote);
  }

  @Override
  public boolean setVotedFor(PeerId newVote) {
    return setTermAndVotedFor(term, newVote);
  }

  @Override
  public long getTerm() {
    return term;
  }

  @Override
  public PeerId getVotedFor() {
    return vote;
  }

  @Override
  public boolean init(RaftMetaStorageOptions options) {
    return true;
  }

  @Override
  public void shutdown() {}
}
