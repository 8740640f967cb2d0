package dev.leasehold.server.replication.snapshot;

import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.protobuf.Message;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** The leader's end of one copy, as the follower's copying thread sees it. */
final class Source {
  private static final int TRIES = 3;
  private static final long PAUSE_MILLIS = 1000;
  private static final long CHECKING_PAUSE_MILLIS = 5;

  private final Endpoint leader;
  private final long offer;
  private final Call call;
  private final CountDownLatch cancelled = new CountDownLatch(1);
  private volatile @Nullable CompletableFuture<Message> awaited;

  /** Asks a leader for a piece. It completes with the piece, or with an {@link ErrorResponse}. */
  interface Call extends BiFunction<Endpoint, GetFileRequest, CompletableFuture<Message>> {}

  /** The copy cannot go on, through no fault of this replica's disk. */
  static final class Failed extends Exception {
    private static final long serialVersionUID = 1;

    Failed(String reason) {
      super(reason);
    }
  }

  Source(String uri, Call call) {
    int colon = uri.lastIndexOf(':');
    int slash = uri.lastIndexOf('/');
    this.leader =
        new Endpoint(
            uri.substring(Snapshot.REMOTE_SNAPSHOT_URI_SCHEME.length(), colon),
            Integer.parseInt(uri.substring(colon + 1, slash)));
    this.offer = Long.parseLong(uri.substring(slash + 1));
    this.call = call;
  }

  static String uri(Endpoint leader, long offer) {
    return Snapshot.REMOTE_SNAPSHOT_URI_SCHEME + leader + "/" + offer;
  }

  /** Returns a piece of a file. A lost connection or answer costs a pause, not the whole copy. */
  GetFileResponse fetch(String name, long offset) throws Failed {
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setReaderId(offer)
            .setFilename(name)
            .setOffset(offset)
            .setCount(SnapshotStore.PIECE_BYTES)
            .build();
    for (int failures = 0; ; ) {
      Message answer = ask(request);
      if (answer instanceof GetFileResponse piece) {
        return piece;
      }
      ErrorResponse error = (ErrorResponse) answer;
      if (error.getErrorCode() == RaftError.EAGAIN.getNumber()) {
        pause(CHECKING_PAUSE_MILLIS);
      } else if (error.getErrorCode() != RaftError.ECANCELED.getNumber() && ++failures < TRIES) {
        pause();
      } else {
        throw new Failed(error.getErrorMsg());
      }
    }
  }

  private Message ask(GetFileRequest request) {
    CompletableFuture<Message> answer = call.apply(leader, request);
    awaited = answer;
    if (isCancelled()) {
      return calledOff();
    }
    return answer.join();
  }

  private static Message calledOff() {
    return Offers.error(RaftError.ECANCELED.getNumber(), "it was called off");
  }

  /** Any thread may call it, and it does not wait. */
  void cancel() {
    cancelled.countDown();
    CompletableFuture<Message> answer = awaited;
    if (answer != null) {
      answer.complete(calledOff());
    }
  }

  boolean isCancelled() {
    return cancelled.getCount() == 0;
  }

  void pause() {
    pause(PAUSE_MILLIS);
  }

  @SuppressWarnings("ReturnValueIgnored") // The next request finds out if it was cancelled.
  private void pause(long millis) {
    try {
      cancelled.await(millis, TimeUnit.MILLISECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      cancel();
    }
  }

  @Override
  public String toString() {
    return leader.toString();
  }
}
