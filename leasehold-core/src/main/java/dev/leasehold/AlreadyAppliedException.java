package dev.leasehold;

import org.jspecify.annotations.Nullable;

/**
 * The write <b>took effect</b>, once, and is durable, but its result cannot be returned. Treat it
 * as a success, and read the key if you need its value. These are the causes:
 *
 * <ul>
 *   <li>It is a retry of an {@link Table#update update} that returned more than {@link
 *       Limits#MAX_REMEMBERED_UPDATE_BYTES} bytes, and the key has changed since.
 *   <li>It is a retry under the id of an {@link OutcomeUnknownException}, which the library made,
 *       and the key has been {@linkplain Table#erase erased} since.
 *   <li>It is a retry through a version of the procedure whose result has another codec or class. A
 *       codec of your own counts as another in each version.
 *   <li>This process cannot decode the result. That failure is the cause.
 * </ul>
 */
public final class AlreadyAppliedException extends LeaseholdException {
  private static final long serialVersionUID = 1;

  /** Creates one with the reason. */
  public AlreadyAppliedException(String reason, @Nullable Throwable cause) {
    super(reason, cause, true);
  }
}
