package dev.leasehold.spring;

import org.springframework.boot.diagnostics.AbstractFailureAnalyzer;
import org.springframework.boot.diagnostics.FailureAnalysis;

/** Reports a failed start in a few lines, in place of a stack trace. */
final class StartFailureAnalyzer extends AbstractFailureAnalyzer<StartFailure> {
  @Override
  protected FailureAnalysis analyze(Throwable root, StartFailure failure) {
    return new FailureAnalysis(
        "Leasehold cannot start. " + failure.getMessage(),
        "Check the leasehold.* properties, and that the servers are up. The builder's store(...) is"
            + " leasehold.postgres.*, and its security(...) is leasehold.tls.* or leasehold.plaintext.",
        failure);
  }
}
