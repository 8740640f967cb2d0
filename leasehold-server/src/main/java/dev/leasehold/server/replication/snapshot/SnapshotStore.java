package dev.leasehold.server.replication.snapshot;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.SnapshotCopierOptions;
import com.alipay.sofa.jraft.rpc.RaftClientService;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.rpc.RpcResponseClosureAdapter;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotCopier;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A replica's snapshots, as JRaft asks for them. Call {@link #load} first. */
public final class SnapshotStore implements SnapshotStorage {
  static final int PIECE_BYTES = 512 << 10;

  private static final int PIECE_MILLIS = 10_000;

  /** None of JRaft's own codes. */
  private static final int KEPT_WITH_LOG = 20_000;

  final Shelf shelf;
  final Supplier<SnapshotCheck> role;
  final Executor background;
  final Consumer<Throwable> onFailure;
  ToLongFunction<Path> freeBytes = folder -> folder.toFile().getUsableSpace();
  private final Endpoint self;
  private final Offers offers;

  /**
   * Makes a store that has not read its folder yet.
   *
   * @param onFailure told when a write fails; the replica must then stop
   * @param onDamage told when a snapshot that was to be sent proves damaged; the same holds
   */
  public SnapshotStore(
      Path folder,
      Endpoint self,
      Supplier<SnapshotCheck> role,
      Executor background,
      Consumer<Throwable> onFailure,
      Consumer<Throwable> onDamage) {
    this.shelf = new Shelf(folder);
    this.self = self;
    this.role = role;
    this.background = background;
    this.onFailure = onFailure;
    this.offers = new Offers(role, background, onDamage);
  }

  /**
   * Returns how to end a snapshot that is to be kept without JRaft's knowing. It takes the status
   * for a harmless failure, and so cuts nothing from the log.
   */
  public static Status keptWithLog() {
    return new Status(KEPT_WITH_LOG, "the log is kept");
  }

  /** Returns the index of the snapshot that {@link #load} will check, or 0 if there is none. */
  public static long newestIndexIn(Path folder) throws IOException {
    return Shelf.newestFirst(folder).stream().mapToLong(Shelf::indexOf).findFirst().orElse(0);
  }

  /** Checks the newest snapshot and returns it, if there is one. */
  public @Nullable SnapshotFolder load() throws IOException {
    return shelf.load();
  }

  /** Answers a follower that is copying. It reads the disk. */
  public Message answer(GetFileRequest request) {
    return offers.answer(request);
  }

  @Override
  public @Nullable SnapshotWriter create() {
    try {
      return new Writer(shelf.beginDraft());
    } catch (IOException e) {
      onFailure.accept(e);
      return null;
    }
  }

  @Override
  public @Nullable SnapshotReader open() {
    Shelf.Kept newest = shelf.useNewest();
    return newest == null ? null : new Reader(newest);
  }

  @Override
  public SnapshotCopier startToCopyFrom(String uri, SnapshotCopierOptions options) {
    RaftClientService peers = options.getRaftClientService();
    SnapshotCopy copy =
        new SnapshotCopy(this, new Source(uri, (leader, request) -> ask(peers, leader, request)));
    copy.start();
    return copy;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The closure is told the same.
  private static CompletableFuture<Message> ask(
      RaftClientService peers, Endpoint leader, GetFileRequest request) {
    CompletableFuture<Message> answer = new CompletableFuture<>();
    peers.getFile(
        leader,
        request,
        PIECE_MILLIS,
        new RpcResponseClosureAdapter<GetFileResponse>() {
          @Override
          public void run(Status status) {
            answer.complete(
                status.isOk() ? getResponse() : Offers.error(status.getCode(), status.toString()));
          }
        });
    return answer;
  }

  @Override
  public boolean init(Void none) {
    return true;
  }

  @Override
  public void shutdown() {}

  @Override
  public boolean setFilterBeforeCopyRemote() {
    throw unused();
  }

  @Override
  public SnapshotReader copyFrom(String uri, SnapshotCopierOptions options) {
    throw unused();
  }

  @Override
  public void setSnapshotThrottle(SnapshotThrottle throttle) {
    throw unused();
  }

  private static UnsupportedOperationException unused() {
    return new UnsupportedOperationException("JRaft does not call this as it is set up");
  }

  /** The snapshot's files are those that its folder holds when JRaft closes this. */
  private final class Writer extends SnapshotWriter {
    private final Path root;

    Writer(Path root) {
      this.root = root;
    }

    @Override
    public String getPath() {
      return root.toString();
    }

    /** It is the same as {@link #getCurrentMeta}. */
    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      return true;
    }

    @Override
    public void close() throws IOException {
      try {
        if (isOk() || getCode() == KEPT_WITH_LOG) {
          shelf.keepDraft(SnapshotFolder.seal(root, getCurrentMeta(), role.get()).list);
        } else {
          shelf.discardDraft();
        }
      } catch (IOException | RuntimeException e) {
        IOException failure = new IOException("Cannot store a snapshot: " + e, e);
        onFailure.accept(failure);
        throw failure;
      }
    }

    @Override
    public void close(boolean keepDataOnError) {
      throw unused();
    }

    @Override
    public boolean addFile(String name, Message meta) {
      throw unused();
    }

    @Override
    public boolean removeFile(String name) {
      throw unused();
    }

    @Override
    public Set<String> listFiles() {
      throw unused();
    }

    @Override
    public Message getFileMeta(String name) {
      throw unused();
    }

    @Override
    public boolean init(Void none) {
      throw unused();
    }

    @Override
    public void shutdown() {
      throw unused();
    }
  }

  /** Keeps a snapshot on the disk until it is closed. */
  private final class Reader extends SnapshotReader {
    private final Shelf.Kept kept;
    private final AtomicBoolean closed = new AtomicBoolean();
    private volatile long offer;

    Reader(Shelf.Kept kept) {
      this.kept = kept;
    }

    @Override
    public String getPath() {
      return kept.snapshot.root.toString();
    }

    @Override
    public SnapshotMeta load() {
      return kept.snapshot.meta();
    }

    @Override
    public String generateURIForCopy() {
      if (offer == 0) {
        offer = offers.add(kept);
      }
      return Source.uri(self, offer);
    }

    @Override
    public void close() {
      if (!closed.getAndSet(true)) {
        offers.release(offer);
        kept.close();
      }
    }

    @Override
    public Set<String> listFiles() {
      throw unused();
    }

    @Override
    public Message getFileMeta(String name) {
      throw unused();
    }

    @Override
    public boolean init(Void none) {
      throw unused();
    }

    @Override
    public void shutdown() {
      throw unused();
    }
  }
}
