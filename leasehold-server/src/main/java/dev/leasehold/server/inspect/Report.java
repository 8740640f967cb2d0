package dev.leasehold.server.inspect;

import java.util.List;

/** A command's answer: a record, whose fields are its JSON. */
interface Report {
  /** The exit status when there is an answer, but a server or a member is missing. */
  int INCOMPLETE = 3;

  /** The answer of a command that has printed as it went. */
  Report PRINTED = terminal -> {};

  void print(Terminal terminal);

  /** Returns a sentence for each process that did not answer. */
  default List<String> problems() {
    return List.of();
  }

  default int exitStatus() {
    return problems().isEmpty() ? 0 : INCOMPLETE;
  }
}
