package dev.leasehold.internal.wire;

/** Bytes from a socket or a disk are not what their format allows. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String found) {
    super("Malformed data: " + found);
  }
}
