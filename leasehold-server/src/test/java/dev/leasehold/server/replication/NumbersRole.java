package dev.leasehold.server.replication;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A role whose state is the list of numbers that its entries start with. */
final class NumbersRole implements Role<CompletableFuture<Boolean>> {
  static final long POISON = -1;

  final Env env;
  private final ReplicatedLog<CompletableFuture<Boolean>> log;
  private final Set<CompletableFuture<Boolean>> waiting =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private List<Long> numbers = new ArrayList<>();
  volatile boolean leading;
  volatile boolean restored;
  volatile boolean preparing;
  volatile boolean stalled;
  volatile long bytesPerSecond = ANY_RATE;
  volatile Runnable onLeading = () -> {};
  volatile Runnable onApply = () -> {};

  NumbersRole(Env env, ReplicatedLog<CompletableFuture<Boolean>> log) {
    this.env = env;
    this.log = log;
  }

  @Override
  public boolean isPreparing() {
    return preparing;
  }

  @Override
  public boolean isStalled() {
    return stalled;
  }

  /** Completes with true once the entry is applied, or false if this replica does not lead. */
  CompletableFuture<Boolean> add(long number, int entryBytes) {
    byte[] entry = ByteBuffer.allocate(entryBytes).putLong(number).array();
    return whileLeading(done -> log.append(entry, done));
  }

  CompletableFuture<Boolean> confirm() {
    return whileLeading(done -> log.confirm(() -> finish(done)));
  }

  List<Address> replicas() {
    return CompletableFuture.supplyAsync(log::replicas, env).join();
  }

  Level level() {
    return CompletableFuture.supplyAsync(log::level, env).join();
  }

  boolean holdsLease() {
    return CompletableFuture.supplyAsync(log::holdsLease, env).join();
  }

  CompletableFuture<List<Long>> numbers() {
    return CompletableFuture.supplyAsync(() -> List.copyOf(numbers), env);
  }

  private CompletableFuture<Boolean> whileLeading(Consumer<CompletableFuture<Boolean>> start) {
    CompletableFuture<Boolean> done = new CompletableFuture<>();
    env.execute(
        () -> {
          if (leading) {
            waiting.add(done);
            start.accept(done);
          } else {
            done.complete(false);
          }
        });
    return done;
  }

  @SuppressWarnings("CollectionUndefinedEquality") // the set goes by identity
  private void finish(CompletableFuture<Boolean> done) {
    waiting.remove(done);
    done.complete(true);
  }

  @Override
  public void apply(long index, byte[] entry, CompletableFuture<Boolean> done) {
    long number = ByteBuffer.wrap(entry).getLong();
    if (number == POISON) {
      throw new IllegalStateException("poison");
    }
    onApply.run();
    numbers.add(number);
    if (done != null) {
      finish(done);
    }
  }

  @Override
  public long bytesPerSecond() {
    return bytesPerSecond;
  }

  @Override
  public long bytesIn(Message request) {
    return 4 << 20;
  }

  @Override
  public void startedLeading() {
    onLeading.run();
    leading = true;
  }

  @Override
  public void stoppedLeading() {
    leading = false;
    waiting.forEach(done -> done.complete(false));
    waiting.clear();
  }

  @Override
  public Snapshot snapshot() {
    ByteBuffer bytes = ByteBuffer.allocate(numbers.size() * Long.BYTES);
    numbers.forEach(bytes::putLong);
    return folder -> Files.write(folder.resolve("numbers"), bytes.array());
  }

  @Override
  public void restore(Path folder) throws IOException {
    numbers = new ArrayList<>();
    for (ByteBuffer in = ByteBuffer.wrap(Files.readAllBytes(folder.resolve("numbers")));
        in.hasRemaining(); ) {
      numbers.add(in.getLong());
    }
    restored = true;
  }

  @Override
  public void receive(Address from, Message message) {}

  @Override
  public void disconnected(Address peer) {}

  @Override
  public long endTurn() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() {}
}
