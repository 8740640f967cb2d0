package dev.leasehold.server.process;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.disk.Folders;
import dev.leasehold.server.replication.Replica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A coordinator process's replicas of the directory's partitions. It starts and deletes them as the
 * lease group's map changes, and notes which there are in its folder, since a partition that was
 * removed must not be started again before that map has been read.
 */
final class Partitions {
  private static final String FILE = "partitions";
  private static final Pattern TEXT =
      Pattern.compile("version=(\\d{1,18})\nnumbers=(\\d{1,9}(?:,\\d{1,9})*)");
  private static final Pattern FOLDER = Pattern.compile("directory-(\\d{1,9})");

  private final Path data;
  private final Peers peers;
  private final Starter starter;
  private final List<Replica<?>> replicas;
  private final Consumer<Throwable> onFailure;
  private final Map<Integer, Running> running = new TreeMap<>();
  private volatile CompletableFuture<Void> followed = CompletableFuture.completedFuture(null);
  private List<Integer> wanted;
  private long version;
  private boolean stopped;

  /** Starts this process's replica of a partition. */
  interface Starter {
    Replica<?> start(int partition, List<Address> peers) throws IOException;
  }

  /** Says who a partition's replicas are by now, given them if a map has just named them. */
  interface Peers {
    List<Address> of(int partition, List<Address> logged);
  }

  /** {@code settled} completes when the replica has caught up, or has been removed. */
  private record Running(
      Replica<?> replica, List<Address> peers, CompletableFuture<Void> settled) {}

  /** Keeps its replicas in {@code replicas}, which must be safe to read meanwhile. */
  Partitions(
      Path data,
      int founding,
      Peers peers,
      Starter starter,
      List<Replica<?>> replicas,
      Consumer<Throwable> onFailure)
      throws IOException {
    this.data = data;
    this.peers = peers;
    this.starter = starter;
    this.replicas = replicas;
    this.onFailure = onFailure;
    this.wanted = IntStream.range(0, founding).boxed().toList();
    Matcher text = matcher(TextFile.read(data.resolve(FILE), lines -> matcher(lines).matches()));
    if (text.matches()) {
      version = Long.parseLong(text.group(1));
      wanted = Stream.of(text.group(2).split(",", -1)).map(Integer::valueOf).toList();
    }
  }

  private static Matcher matcher(List<String> lines) {
    return TEXT.matcher(String.join("\n", lines));
  }

  /** Starts the partitions, and returns what completes when they have caught up. */
  synchronized CompletableFuture<Void> start() throws IOException {
    match(partition -> List.of());
    return settled();
  }

  private synchronized CompletableFuture<Void> settled() {
    return CompletableFuture.allOf(
        running.values().stream().map(Running::settled).toArray(CompletableFuture<?>[]::new));
  }

  /** Takes a map, perhaps an old one, and returns at once. */
  void follow(RangeMap map) {
    followed =
        CompletableFuture.completedFuture(map)
            .thenComposeAsync(
                taken -> {
                  change(taken);
                  return settled();
                },
                this::inNewThread);
  }

  /** Returns what completes when the partitions of the last map that it took have caught up. */
  CompletableFuture<Void> followed() {
    return followed;
  }

  /** The future would keep a failure to itself, and no later map need come. */
  private void inNewThread(Runnable task) {
    try {
      Thread thread = new Thread(task, "partitions");
      thread.setDaemon(true);
      thread.start();
    } catch (RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  private synchronized void change(RangeMap map) {
    if (stopped || map.version() <= version) {
      return;
    }
    version = map.version();
    List<Integer> numbers =
        IntStream.range(0, map.groups().size()).filter(i -> !map.removed(i)).boxed().toList();
    if (numbers.equals(wanted)) {
      return;
    }
    wanted = numbers;
    try {
      String listed = numbers.stream().map(String::valueOf).collect(Collectors.joining(","));
      TextFile.write(data.resolve(FILE), List.of("version=" + version, "numbers=" + listed));
      match(map::replicas);
    } catch (IOException | RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  private void match(IntFunction<List<Address>> logged) throws IOException {
    for (int partition : List.copyOf(running.keySet())) {
      if (!wanted.contains(partition)) {
        Running gone = Objects.requireNonNull(running.remove(partition));
        replicas.remove(gone.replica);
        gone.settled.complete(null);
        gone.replica.abort();
      }
    }
    deleteRemovedFolders();
    for (int partition : wanted) {
      if (!running.containsKey(partition)) {
        run(partition, peers.of(partition, logged.apply(partition)), new CompletableFuture<>());
      }
    }
  }

  private void run(int partition, List<Address> with, CompletableFuture<Void> settled)
      throws IOException {
    Replica<?> replica = starter.start(partition, with);
    replicas.add(replica);
    running.put(partition, new Running(replica, with, settled));
    var unused =
        replica
            .ready()
            .whenComplete(
                (ready, failure) -> {
                  if (failure == null) {
                    settled.complete(null);
                  } else {
                    settled.completeExceptionally(failure);
                  }
                });
  }

  /**
   * Hears that the coordinators have changed, and returns at once. A replica that has yet to catch
   * up may be waiting for servers that are gone, so it starts again with the present ones.
   */
  void followCoordinators() {
    inNewThread(this::restartWaiting);
  }

  private synchronized void restartWaiting() {
    try {
      for (int partition : stopped ? List.<Integer>of() : List.copyOf(running.keySet())) {
        Running old = Objects.requireNonNull(running.get(partition));
        List<Address> present = peers.of(partition, old.peers);
        if (!old.settled.isDone() && !Set.copyOf(present).equals(Set.copyOf(old.peers))) {
          old.replica.abort();
          replicas.remove(old.replica);
          run(partition, present, old.settled);
        }
      }
    } catch (IOException | RuntimeException | Error e) {
      onFailure.accept(e);
    }
  }

  private void deleteRemovedFolders() throws IOException {
    try (Stream<Path> files = Files.list(data)) {
      for (Path folder : files.toList()) {
        Matcher name = FOLDER.matcher(folder.getFileName().toString());
        if (version > 0 && name.matches() && !wanted.contains(Integer.valueOf(name.group(1)))) {
          Folders.delete(folder);
        }
      }
    }
  }

  /** Changes nothing from now on. The caller stops the replicas. */
  synchronized void stop() {
    stopped = true;
  }
}
