package dev.leasehold.lab.floor;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.lab.process.RoundTrip;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The floor's leader or one of its followers. Each is one thread and one preallocated file. */
final class FloorServer implements Loop.Handler {
  /** The size of a write on its way to the leader, and in the log. */
  static final int WRITE_BYTES = 120;

  private static final int LOG_BYTES = 256 << 20;

  /** Writes that the leader has synced, and the member of each. */
  private record Round(long writesSoFar, List<Link> members) {}

  private final Loop loop;
  private final FileChannel log;
  private final List<Link> followers = new ArrayList<>();
  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final ByteBuffer frame = ByteBuffer.allocate(WRITE_BYTES);
  private ByteBuffer unsynced = ByteBuffer.allocateDirect(1 << 20);
  private List<Link> senders = new ArrayList<>();
  private long writes;

  private FloorServer(Path file, Address own) throws IOException {
    log = FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    // Page by page, since the system syncs a large unit of its cache whole when a byte changes.
    ByteBuffer page = ByteBuffer.allocateDirect(4096);
    while (log.position() < LOG_BYTES) {
      log.write(page.clear());
    }
    log.position(0).force(true);
    loop = new Loop(own, this);
  }

  /** The arguments are the log's file, the address and, for the leader, its followers'. */
  public static void main(String[] args) throws IOException {
    RoundTrip.installIfAsked();
    List<Address> addresses = Stream.of(args).skip(1).map(Address::parse).toList();
    serve(Path.of(args[0]), addresses.get(0), addresses.subList(1, addresses.size()));
  }

  static void serve(Path log, Address own, List<Address> followers) throws IOException {
    FloorServer server = new FloorServer(log, own);
    for (Address follower : followers) {
      server.followers.add(server.loop.dial(follower));
    }
    System.out.println("ready");
    server.loop.run();
  }

  @Override
  public void receive(Link link, ByteBuffer received) {
    if (followers.contains(link)) {
      answerUpTo(received.getLong());
      return;
    }
    frame.clear().put(received);
    if (unsynced.remaining() < WRITE_BYTES) {
      unsynced = ByteBuffer.allocateDirect(2 * unsynced.capacity()).put(unsynced.flip());
    }
    unsynced.put(frame.slice(0, WRITE_BYTES));
    followers.forEach(follower -> loop.send(follower, frame));
    senders.add(link);
    writes++;
  }

  private void answerUpTo(long syncedByFollower) {
    while (!rounds.isEmpty() && rounds.element().writesSoFar <= syncedByFollower) {
      rounds.remove().members.forEach(member -> loop.send(member, frame.clear()));
    }
  }

  @Override
  public void endRound() throws IOException {
    if (senders.isEmpty()) {
      return;
    }
    loop.flush();
    if (log.position() + unsynced.position() > LOG_BYTES) {
      log.position(0);
    }
    for (unsynced.flip(); unsynced.hasRemaining(); ) {
      log.write(unsynced);
    }
    unsynced.clear();
    log.force(false);
    if (followers.isEmpty()) {
      loop.send(senders.get(0), frame.clear().putLong(writes));
    } else {
      rounds.add(new Round(writes, senders));
    }
    senders = new ArrayList<>();
  }
}
