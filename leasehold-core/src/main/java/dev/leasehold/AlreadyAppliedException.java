package dev.leasehold;

import org.jspecify.annotations.Nullable;

/**
 * The write <b>took effect</b>, once, and is durable, but its result cannot be returned. Treat it
 * as a success, and read the key if you need its value. There are four causes:
 *
 * <ul>
 *   <li>It is a retry of an {@link Table#update update} that returned more than {@link
 *       Limits#MAX_REMEMBERED_UPDATE_BYTES} bytes, and the key has changed since.
 *   <li>The key has been {@linkplain Table#erase erased} since the request ran. Its arguments were
 *       erased too, so if the id may have been used for another request, only that one took effect.
 *   <li>A deploy has changed the argument's class, so that this call cannot be compared with the
 *       one that ran. If the id may have been used for another request, only that one took effect.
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
