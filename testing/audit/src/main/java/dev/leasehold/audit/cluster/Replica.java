package dev.leasehold.audit.cluster;

import dev.leasehold.processes.Commands;
import java.util.List;

/** One server's address and folder, and the process that has them now. */
final class Replica {
  private final String name;
  private final Run run;
  private final String data;
  private final ProcessBuilder command;
  private volatile Child child;

  Replica(String name, String address, Run run, String... options) {
    this.name = name;
    this.run = run;
    data = run.folder().resolve(name).toString();
    List<String> words = Servers.command("server", run, "--listen", address, "--data", data);
    words.addAll(List.of(options));
    command = new ProcessBuilder(words);
    // Servers restart every few seconds, and the optimizing compiler would take the whole machine.
    command.environment().put("LEASEHOLD_JAVA_OPTS", "-Xmx2g -XX:TieredStopAtLevel=1");
    child = new Child(name, command, run, line -> {});
  }

  Child child() {
    return child;
  }

  void startIfEnded() {
    if (!child.isAlive()) {
      child = new Child(name, command, run, line -> {});
    }
  }

  void wipe() {
    Commands.run(List.of("rm", "-r", data));
  }

  /** Copies the folder as a snapshot of the disk would. */
  void copyDisk() {
    child.pause();
    // A thread that is inside a system call stops only after it, so a file may still vanish.
    Commands.run(List.of("sh", "-c", "sleep 0.3 && cp -a \"$0\" \"$0.old\"", data));
    child.resume();
  }

  /** Makes the folder itself the copy. */
  void setDiskAside() {
    Commands.run(List.of("sh", "-c", "mv \"$0\" \"$0.old\" && mkdir \"$0\"", data));
  }

  /** Puts the copy in the folder's place. */
  void rollBack() {
    wipe();
    Commands.run(List.of("mv", data + ".old", data));
  }

  @Override
  public String toString() {
    return name;
  }
}
