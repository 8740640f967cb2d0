package dev.leasehold;

import java.util.function.BiFunction;

/** A {@link Procedure} on any number of keys, for {@link Leasehold#transact}. */
public record Transaction<A, R>(
    String name, int version, Codec<A> argument, Codec<R> result, BiFunction<Cells, A, R> body)
    implements Procedure<A, R> {
  @Override
  public R run(Cells cells, A argument) {
    return body.apply(cells, argument);
  }
}
