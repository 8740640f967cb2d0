package dev.leasehold.server.replication.snapshot;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.leasehold.server.disk.DiskFiles;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The snapshots that a leader has told followers to copy. Nothing is checked before a follower
 * asks, since one that is down is told again and again. A large file is checked just before it is
 * sent, so the disk reads it once, and at the copy's pace.
 */
final class Offers {
  private final Map<Long, Offer> byId = new ConcurrentHashMap<>();

  /** It starts anywhere, so that a follower's request from before a restart finds nothing. */
  private final AtomicLong lastId = new AtomicLong(ThreadLocalRandom.current().nextLong(1L << 62));

  private final Supplier<SnapshotCheck> role;
  private final Executor background;
  private final Consumer<Throwable> onDamage;

  /** The checks that have begun are listed by file. That of {@link FileList#FILE} is the first. */
  private record Offer(Shelf.Kept kept, Map<String, CompletableFuture<Boolean>> sound) {}

  Offers(Supplier<SnapshotCheck> role, Executor background, Consumer<Throwable> onDamage) {
    this.role = role;
    this.background = background;
    this.onDamage = onDamage;
  }

  long add(Shelf.Kept kept) {
    long id = lastId.incrementAndGet();
    byId.put(id, new Offer(kept, new ConcurrentHashMap<>()));
    return id;
  }

  /**
   * JRaft gives an offer up at any lost connection, so one that is being copied stays for as long
   * as its snapshot does. An offer never keeps a snapshot on the disk.
   */
  void release(long id) {
    byId.computeIfPresent(id, (same, offer) -> offer.sound.isEmpty() ? null : offer);
    byId.values().removeIf(offer -> offer.kept.isGone());
  }

  /** No answer is ever EIO, which a follower of an earlier release takes for its own disk's. */
  Message answer(GetFileRequest request) {
    Offer offer = byId.get(request.getReaderId());
    if (offer == null || !offer.kept.use()) {
      return error(RaftError.ECANCELED, "the leader no longer offers this snapshot");
    }
    try (Shelf.Kept kept = offer.kept) {
      String name = request.getFilename();
      CompletableFuture<Boolean> sound = check(offer, FileList.FILE, kept.snapshot::check);
      if (sound.getNow(false) && kept.snapshot.list.sizes().containsKey(name)) {
        Path file = kept.snapshot.root.resolve(name);
        if (role.get().checksItself(file)) {
          sound = check(offer, name, () -> role.get().checkFile(file));
        }
      }
      if (!sound.isDone()) {
        return error(RaftError.EAGAIN, "the leader is checking its snapshot");
      }
      if (sound.join()) {
        return piece(kept.snapshot, request);
      }
    } catch (IOException e) {
      onDamage.accept(e);
    }
    return error(RaftError.ECANCELED, "the leader's snapshot is damaged");
  }

  private CompletableFuture<Boolean> check(Offer offer, String name, Check check) {
    CompletableFuture<Boolean> sound = new CompletableFuture<>();
    CompletableFuture<Boolean> begun = offer.sound.putIfAbsent(name, sound);
    if (begun == null && offer.kept.use()) {
      background.execute(() -> run(offer, check, sound));
    }
    return begun == null ? sound : begun;
  }

  private void run(Offer offer, Check check, CompletableFuture<Boolean> sound) {
    try {
      check.run();
      sound.complete(true);
    } catch (IOException | RuntimeException e) {
      onDamage.accept(e);
    } finally {
      offer.kept.close();
      sound.complete(false);
    }
  }

  private interface Check {
    void run() throws IOException;
  }

  private static Message piece(SnapshotFolder snapshot, GetFileRequest request) throws IOException {
    if (request.getFilename().equals(FileList.FILE)) {
      return piece(ByteString.copyFrom(snapshot.list.toMessage()), true);
    }
    Long size = snapshot.list.sizes().get(request.getFilename());
    long offset = request.getOffset();
    if (size == null || offset < 0 || offset > size || request.getCount() <= 0) {
      return error(RaftError.EREQUEST, "the snapshot has no such piece");
    }
    long count = Math.min(Math.min(request.getCount(), SnapshotStore.PIECE_BYTES), size - offset);
    try (FileChannel file = FileChannel.open(snapshot.root.resolve(request.getFilename()))) {
      ByteString bytes = ByteString.copyFrom(DiskFiles.read(file, offset, count));
      if (bytes.size() < count) {
        throw snapshot.cutShort(request.getFilename());
      }
      return piece(bytes, offset + count == size);
    }
  }

  private static Message piece(ByteString bytes, boolean last) {
    return GetFileResponse.newBuilder()
        .setData(bytes)
        .setReadSize(bytes.size())
        .setEof(last)
        .build();
  }

  private static Message error(RaftError code, String reason) {
    return error(code.getNumber(), reason);
  }

  static Message error(int code, String reason) {
    return ErrorResponse.newBuilder().setErrorCode(code).setErrorMsg(reason).build();
  }
}
