package dev.leasehold.audit.cluster;

import dev.leasehold.audit.check.Rule;
import dev.leasehold.audit.member.Member;
import dev.leasehold.processes.Commands;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One life of a server's or a member's process. */
final class Child {
  private static final long PATIENCE_SECONDS = 120;

  private final String name;
  private final Process process;
  private final CompletableFuture<Process> ended;
  private final Run run;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private volatile boolean endExpected;
  private volatile boolean paused;

  /** Starts it. Its errors go to a log, and the other lines that it prints to {@code listener}. */
  Child(String name, ProcessBuilder command, Run run, Consumer<String> listener) {
    this.name = name;
    this.run = run;
    try {
      process = command.redirectError(Redirect.appendTo(run.log(name).toFile())).start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // Asked for later, it would wait for whatever has been given the process's id since.
    ended = process.onExit();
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
    int status = ended.join().exitValue();
    if (!endExpected) {
      run.verdict().violation(Rule.CRASH, name + " ended with status " + status);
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

  void pause() {
    paused = true;
    signal("STOP");
  }

  void resume() {
    signal("CONT");
    paused = false;
  }

  /** Sends SIGKILL, without waiting, so that many can be killed at one moment. */
  void kill() {
    endExpected = true;
    process.toHandle().destroyForcibly();
  }

  /** Sends SIGTERM. */
  void terminate() {
    endExpected = true;
    process.toHandle().destroy();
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
      int status = ended.copy().orTimeout(PATIENCE_SECONDS, TimeUnit.SECONDS).join().exitValue();
      // A status above 128 is that of a signal.
      if (status != 0 && status <= 128) {
        run.verdict().violation(Rule.CRASH, name + " stopped with status " + status);
      }
    } catch (CompletionException e) {
      run.verdict().violation(Rule.STUCK, name + " did not stop");
      kill();
      ended.join();
    }
  }

  private void signal(String signal) {
    Commands.signal(signal, List.of(process.toHandle()));
  }

  @Override
  public String toString() {
    return name;
  }
}
