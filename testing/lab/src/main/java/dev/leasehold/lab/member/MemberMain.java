package dev.leasehold.lab.member;

import dev.leasehold.lab.process.RoundTrip;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A member's process: it takes its settings and then orders from the lab, until the lab goes. */
final class MemberMain {
  private static final Logger LOG = LoggerFactory.getLogger(MemberMain.class);

  private MemberMain() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LOG.error("{} failed", thread.getName(), failure);
          Runtime.getRuntime().halt(1);
        });
    RoundTrip.installIfAsked();
    Pipe pipe = new Pipe(System.in, new FileOutputStream(FileDescriptor.out));
    System.setOut(System.err);
    Pipe.Note first = Objects.requireNonNull(pipe.receive(LOG::warn));
    Worker worker = new Worker((Worker.Settings) Objects.requireNonNull(first.content()));
    pipe.send(new Pipe.Note(first.number(), true));
    Executor threads = Executors.newCachedThreadPool();
    for (Pipe.Note note; (note = pipe.receive(LOG::warn)) != null; ) {
      int number = note.number();
      Order<?> order = (Order<?>) Objects.requireNonNull(note.content());
      threads.execute(() -> carryOut(order, number, worker, pipe));
    }
    System.exit(0);
  }

  private static void carryOut(Order<?> order, int number, Worker worker, Pipe pipe) {
    try {
      pipe.send(new Pipe.Note(number, order.carryOut(worker)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
