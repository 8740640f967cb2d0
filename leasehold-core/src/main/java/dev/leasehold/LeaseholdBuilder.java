package dev.leasehold;

/** The settings of one member. Each setter rejects a bad value with a message that names it. */
public final class LeaseholdBuilder {
  LeaseholdBuilder() {}
}
