package dev.leasehold.spring;

import dev.leasehold.LeaseholdBuilder;

/** A bean that changes the builder after the properties have, for example to pass an SSLContext. */
@FunctionalInterface
public interface LeaseholdBuilderCustomizer {
  /** Changes the builder, which has not started yet. */
  void customize(LeaseholdBuilder builder);
}
