package dev.leasehold;

/**
 * A named, versioned function that any process which registered it can run. It must be quick, and
 * change nothing but through its {@linkplain Cell cells}, which also tell it the time: it may run
 * more than once, and one run takes effect. It refuses by throwing {@link RefusedException}. Raise
 * the version whenever its behaviour or its encodings change, and keep the old one registered while
 * timers wait for it.
 */
public sealed interface Procedure<A, R> permits Command, Transfer, Transaction {
  /** Returns the name, which is the same in every process. */
  String name();

  /** Returns the version. An owner runs only the version that the caller asked for. */
  int version();

  /** Returns the argument's codec. */
  Codec<A> argument();

  /** Returns the result's codec. */
  Codec<R> result();

  /** Runs the function. */
  R run(Cells cells, A argument);
}
