package dev.leasehold.server.reshape;

import dev.leasehold.internal.wire.Message;

/** A message about a change of shape. */
public interface Reshaping extends Message {}
