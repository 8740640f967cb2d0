package dev.leasehold;

/**
 * A named, versioned function that any process which registered it can run. It must be quick, and
 * change nothing but through its {@linkplain Cell cells}, which also tell it the time: it may run
 * more than once, and one run takes effect. It refuses by throwing {@link RefusedException}. Raise
 * the version whenever its behaviour or its encodings change, and keep the old one registered while
 * timers wait for it.
 *
 * <p>If the key's owner lacks this name, version and kind, the caller runs the procedure. So it
 * does if the procedure differs from the one that it has registered under them. A blocking
 * Leasehold call from inside throws {@link IllegalStateException}. A transaction's code and codecs
 * must take under 1 s, or under the call's timeout if its values and argument hold 128 KiB or more.
 *
 * <p>A slow function holds up its member's other calls for up to 0.6 s, and after that only writes
 * to its own keys. One that never returns keeps its thread, and its call ends at its timeout. A
 * retry at that member then throws {@link UpdateFailedException}. The member limits how many
 * threads it loses:
 *
 * <ul>
 *   <li>Once two calls of one function hang with a key in common, it runs no further call of that
 *       function on those keys. If the two had the same argument, only calls with that argument are
 *       stopped.
 *   <li>Once eight calls of one function hang on one table, it runs none there for 30 s. Each
 *       further hang doubles that time.
 *   <li>Once eight hang in all, {@link Leasehold#isLive} is false.
 * </ul>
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
