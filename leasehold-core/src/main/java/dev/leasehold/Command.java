package dev.leasehold;

/** A {@link Procedure} on one key, for {@link Table#apply}. */
public record Command<V, A, R>(
    String name, int version, Codec<A> argument, Codec<R> result, Body<V, A, R> body)
    implements Procedure<A, R> {
  /** The function of a command. */
  @FunctionalInterface
  public interface Body<V, A, R> {
    /** Reads and changes the key, and returns the caller's result. */
    R run(Cell<V> cell, A argument);
  }

  @Override
  public R run(Cells cells, A argument) {
    return body.run(cells.at(0), argument);
  }
}
