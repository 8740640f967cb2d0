package dev.leasehold.internal.value;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a text stand for a procedure's argument when a call is compared with an earlier one under
 * its id. It is for an argument that is decoded anew for each try of a client's request, and gets
 * another default each time, such as the present time.
 */
public final class SentArguments {
  private record Sent(Object argument, String text) {}

  private static final ThreadLocal<Sent> CURRENT = new ThreadLocal<>();

  private SentArguments() {}

  /** Starts a call that has this very argument. */
  public static <T> T comparedAs(Object argument, String text, Supplier<T> call) {
    CURRENT.set(new Sent(argument, text));
    try {
      return call.get();
    } finally {
      CURRENT.remove();
    }
  }

  /** Returns what stands for an argument of the call that this thread is starting, or null. */
  @SuppressWarnings("ReferenceEquality") // The thread may start other calls meanwhile.
  public static @Nullable String textOf(@Nullable Object argument) {
    Sent sent = CURRENT.get();
    return sent != null && sent.argument == argument ? sent.text : null;
  }
}
