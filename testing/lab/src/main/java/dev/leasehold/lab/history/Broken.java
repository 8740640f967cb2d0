package dev.leasehold.lab.history;

/** Ends the check of a key at its first violation, since the rest would only repeat it. */
final class Broken extends Exception {
  private static final long serialVersionUID = 1;

  private final Violation.Kind kind;
  private final transient Call[] evidence;

  Broken(Violation.Kind kind, String summary, Call... evidence) {
    super(summary, null, false, false);
    this.kind = kind;
    this.evidence = evidence;
  }

  void report(int key, Findings findings) {
    findings.add(kind, "key " + key + ": " + getMessage(), evidence);
  }
}
