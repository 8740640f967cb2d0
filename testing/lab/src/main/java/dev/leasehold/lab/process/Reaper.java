package dev.leasehold.lab.process;

import dev.leasehold.server.disk.Folders;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;

/**
 * A process that ends the lab's other processes once the lab has gone, however it went. It reads
 * their ids from standard input, which the operating system closes even after {@code kill -9}. A
 * {@link ProcessHandle} knows its process's start time, so a reused id is never hit.
 */
final class Reaper {
  private static final long GRACE_MILLIS = 2000;
  private static final long POLL_MILLIS = 20;

  private Reaper() {}

  /** The arguments are folders to delete at the end. */
  public static void main(String[] folders) throws IOException {
    List<ProcessHandle> children = new CopyOnWriteArrayList<>();
    // A hook, because outside Linux Ctrl-C reaches this process too.
    Runtime.getRuntime().addShutdownHook(new Thread(() -> cleanUp(children, folders)));
    new BufferedReader(new InputStreamReader(System.in, StandardCharsets.US_ASCII))
        .lines()
        .forEach(id -> ProcessHandle.of(Long.parseLong(id)).ifPresent(children::add));
  }

  private static void cleanUp(List<ProcessHandle> children, String[] folders) {
    try {
      List<ProcessHandle> all =
          children.stream()
              .filter(ProcessHandle::isAlive)
              .flatMap(child -> Stream.concat(Stream.of(child), child.descendants()))
              .toList();
      children.forEach(ProcessHandle::destroy);
      awaitExit(all);
      all.forEach(ProcessHandle::destroyForcibly);
      awaitExit(all);
      for (String folder : folders) {
        Folders.delete(Path.of(folder));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private static void awaitExit(List<ProcessHandle> all) throws InterruptedException {
    for (long waited = 0;
        waited < GRACE_MILLIS && all.stream().anyMatch(ProcessHandle::isAlive);
        waited += POLL_MILLIS) {
      Thread.sleep(POLL_MILLIS);
    }
  }
}
