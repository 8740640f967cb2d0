package dev.leasehold.lab.member;

import dev.leasehold.lab.process.Build;
import dev.leasehold.lab.process.Child;
import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The lab's end of one member's process. */
public final class MemberProcess {
  /** What members' CPU and memory are reported under. */
  public static final String KIND = "member";

  private final Child child;
  private final Pipe pipe;
  private final Map<Integer, CompletableFuture<Object>> waiting = new ConcurrentHashMap<>();
  private final AtomicInteger numbers = new AtomicInteger();
  private final CompletableFuture<?> connected;
  private volatile boolean gone;

  /** Starts the process. */
  public MemberProcess(
      Processes processes,
      String name,
      Build build,
      List<String> jvmOptions,
      Worker.Settings settings)
      throws IOException {
    List<String> command = build.java(jvmOptions, MemberMain.class, List.of());
    child = processes.start(KIND, name, new ProcessBuilder(command));
    pipe = new Pipe(child.process().getInputStream(), child.process().getOutputStream());
    Thread reader = new Thread(this::readReplies, name);
    reader.setDaemon(true);
    connected = send(settings);
    reader.start();
  }

  public Child child() {
    return child;
  }

  /** Completes once the member can make calls. */
  public CompletableFuture<?> connected() {
    return connected;
  }

  /** Gives an order. The future fails if the process ends first. */
  @SuppressWarnings("unchecked") // The reply is what the order returned.
  public <R> CompletableFuture<R> ask(Order<R> order) {
    return (CompletableFuture<R>) send(order);
  }

  /** Lets processes exit by themselves, running their shutdown hooks, and waits for that. */
  public static void dismiss(Collection<MemberProcess> members) throws IOException {
    for (MemberProcess member : members) {
      member.child.sampleCpu();
      member.child.process().getOutputStream().close();
    }
    members.forEach(member -> member.child.process().onExit().join());
  }

  private CompletableFuture<Object> send(Object content) {
    int number = numbers.incrementAndGet();
    CompletableFuture<Object> reply = new CompletableFuture<>();
    waiting.put(number, reply);
    try {
      pipe.send(new Pipe.Note(number, content));
    } catch (IOException brokenPipe) {
      child.log("The lab could not send this process an order: " + brokenPipe);
      gone = true;
    }
    if (gone) {
      failWaiting();
    }
    return reply;
  }

  private void readReplies() {
    try {
      for (Pipe.Note note; (note = pipe.receive(child::log)) != null; ) {
        Objects.requireNonNull(waiting.remove(note.number())).complete(note.content());
      }
    } catch (IOException cutShort) {
      child.log("The lab could not read this process's reply: " + cutShort);
    } finally {
      gone = true;
      failWaiting();
    }
  }

  private void failWaiting() {
    waiting
        .values()
        .forEach(r -> r.completeExceptionally(new UncheckedIOException(child.failure())));
  }
}
