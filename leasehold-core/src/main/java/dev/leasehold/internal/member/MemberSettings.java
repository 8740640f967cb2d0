package dev.leasehold.internal.member;

import dev.leasehold.MovePolicy;
import dev.leasehold.Procedure;
import java.util.List;
import java.util.concurrent.Executor;

/** What the engine needs of a member's settings. {@code LeaseholdBuilder} explains each. */
public record MemberSettings(
    long timeoutNanos,
    long maxMemoryBytes,
    int maxInFlight,
    MovePolicy movePolicy,
    List<Procedure<?, ?>> procedures,
    Executor callbacks,
    Executor sideline,
    Observer observer) {}
