package dev.leasehold.internal.rpc;

/** The answer to a {@link Probe} from a replica that believes that it leads. */
public record Leading(long call) implements Answer {
  static final int TAG = 6;

  @Override
  public int tag() {
    return TAG;
  }
}
