package dev.leasehold.internal.mirror;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes what a {@link Follower} reads, as {@link dev.leasehold.Mirror.Handler} describes. */
public interface Sink {
  /** A key's stored bytes at one version, which are null if it has no value. */
  record State(String name, long version, byte @Nullable [] stored) {}

  void loading() throws Exception;

  void take(List<State> states) throws Exception;

  void loaded() throws Exception;

  /** False if a failure has cost it what it had, so that it needs the whole table again. */
  default boolean isIntact() {
    return true;
  }
}
