package dev.leasehold;

/**
 * A {@link Procedure} on two keys, such as a trade or a deposit, for {@link Leasehold#transact}.
 */
public record Transfer<X, Y, A, R>(
    String name, int version, Codec<A> argument, Codec<R> result, Body<X, Y, A, R> body)
    implements Procedure<A, R> {
  /** The function of a transfer. */
  @FunctionalInterface
  public interface Body<X, Y, A, R> {
    /** Reads and changes both keys, and returns the caller's result. */
    R run(Cell<X> first, Cell<Y> second, A argument);
  }

  @Override
  public R run(Cells cells, A argument) {
    return body.run(cells.at(0), cells.at(1), argument);
  }
}
