package dev.leasehold.lab.audit;

import dev.leasehold.audit.check.Rule;
import dev.leasehold.audit.member.Member;
import dev.leasehold.lab.process.Child;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One life of an audit member's process, which talks to the lab in lines of text. */
final class Player {
  private static final long PATIENCE_SECONDS = 120;

  private final String name;
  private final Child child;
  private final Process process;

  private final Run run;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private volatile boolean endExpected;
  private volatile boolean paused;

  /** The lines that it prints go to {@code listener}. */
  Player(Child child, Run run, Consumer<String> listener) {
    this.child = child;
    this.run = run;
    name = child.name();
    process = child.process();
    Thread reader = new Thread(() -> listen(listener), name);
    reader.setDaemon(true);
    reader.start();
  }

  private void listen(Consumer<String> listener) {
    try (var lines = process.inputReader(StandardCharsets.UTF_8)) {
      for (String line = lines.readLine(); line != null; line = lines.readLine()) {
        if (line.startsWith(Member.READY)) {
          ready.complete(true);
        } else {
          listener.accept(line);
        }
      }
    } catch (IOException e) {
      run.note("lost the output of " + name + ": " + e);
    }

    if (!endExpected) {
      run.verdict().violation(Rule.CRASH, child.failure());
    }
    ready.complete(false);
  }

  long pid() {
    return process.pid();
  }

  boolean isAlive() {
    return process.isAlive();
  }

  boolean isStarting() {
    return !ready.isDone();
  }

  boolean isServing() {
    return ready.getNow(false) && !paused && !endExpected && isAlive();
  }

  /** Waits until it is ready or has ended, and returns whether it is ready. */
  boolean awaitReady() {
    try {
      return ready.copy().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join();
    } catch (CompletionException e) {
      run.verdict().violation(Rule.STUCK, name + " did not become ready");
      throw new IllegalStateException(name + " did not become ready", e);
    }
  }

  /** Sends a line to its standard input, unless it has just ended. */
  void tell(String line) {
    try {
      process.getOutputStream().write((line + "\n").getBytes(StandardCharsets.UTF_8));
      process.getOutputStream().flush();
    } catch (IOException e) {
      run.verdict().count("retries sent to a process that had ended", 1);
    }
  }

  static void pause(List<Player> players, long millis) throws InterruptedException {
    players.forEach(player -> player.paused = true);
    Child.signal("STOP", children(players));
    Thread.sleep(millis);
    Child.signal("CONT", children(players));
    players.forEach(player -> player.paused = false);
  }

  static void kill(List<Player> players) {
    players.forEach(player -> player.endExpected = true);
    Child.kill(children(players));
  }

  private static List<Child> children(List<Player> players) {
    return players.stream().map(player -> player.child).toList();
  }

  /** Ends its standard input, which tells a member to close. */
  void close() {
    endExpected = true;
    try {
      process.getOutputStream().close();
    } catch (IOException e) {
      run.note(name + " had already ended");
    }
  }

  /** Waits for the end that it was asked for. */
  void awaitEnd() {
    try {
      child.awaitCleanEnd();
    } catch (IOException e) {
      run.verdict().violation(process.isAlive() ? Rule.STUCK : Rule.CRASH, e);
      kill(List.of(this));
    }
  }

  @Override
  public String toString() {
    return name;
  }
}
