package dev.leasehold.internal.rpc;

/** Marks a request that nothing but one caller's deadline depends on, such as a read. */
public interface Perishable {}
