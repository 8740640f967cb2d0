package dev.leasehold.internal.rpc;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls from oldest to newest. Any one of them is removed in constant time. */
final class CallList {
  @Nullable WaitingCall oldest;
  @Nullable WaitingCall newest;
  int size;

  void add(WaitingCall call) {
    call.list = this;
    call.older = newest;
    if (newest == null) {
      oldest = call;
    } else {
      newest.newer = call;
    }
    newest = call;
    size++;
  }

  void addFirst(WaitingCall call) {
    call.list = this;
    call.newer = oldest;
    if (oldest == null) {
      newest = call;
    } else {
      oldest.older = call;
    }
    oldest = call;
    size++;
  }

  void remove(WaitingCall call) {
    if (call.older == null) {
      oldest = call.newer;
    } else {
      call.older.newer = call.newer;
    }
    if (call.newer == null) {
      newest = call.older;
    } else {
      call.newer.older = call.older;
    }
    call.list = null;
    call.older = null;
    call.newer = null;
    size--;
  }

  /** Visits each call. The action must not add or remove any. */
  void forEach(Consumer<WaitingCall> action) {
    for (WaitingCall call = oldest; call != null; call = call.newer) {
      action.accept(call);
    }
  }
}
