package dev.leasehold.internal.rpc;

/** The replica has no room for the call now. The caller sends it again after a pause. */
public record Busy(long call) implements Answer {
  static final int TAG = 4;

  @Override
  public int tag() {
    return TAG;
  }
}
