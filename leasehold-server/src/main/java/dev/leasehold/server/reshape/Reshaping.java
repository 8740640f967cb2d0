package dev.leasehold.server.reshape;

import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import org.jspecify.annotations.Nullable;

/** A message about a change of shape. No process of release 0.3.0 is sent one. */
public interface Reshaping extends Message {
  @Override
  default @Nullable Message at(Level level) {
    return level.has(Level.V0_4) ? this : null;
  }
}
