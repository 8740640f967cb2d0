package dev.leasehold.server.inspect;

/** A command's answer: a record, whose fields are its JSON. */
interface Report {
  void print(Terminal terminal);

  default int exitStatus() {
    return 0;
  }
}
