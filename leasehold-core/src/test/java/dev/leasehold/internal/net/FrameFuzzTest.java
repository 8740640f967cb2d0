package dev.leasehold.internal.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.socket.Buffers;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Seeded streams of frames, split at random and damaged at random. */
class FrameFuzzTest implements FrameReader.Listener {
  private static final Hello HELLO = new Hello("one", new Address("127.0.0.1", 7400), "");

  private final List<Note> received = new ArrayList<>();

  @Override
  public void message(Message message) {
    received.add((Note) message);
  }

  @Override
  public void signal(Frame kind) {}

  @Override
  public void whereabouts(Frame kind, Buffer body) {}

  private static byte[] stream(List<Note> notes) {
    Outbox outbox = new Outbox(new Buffers());
    notes.forEach(note -> outbox.add(note, Level.CURRENT));
    Buffer frames = outbox.takeFrames();
    byte[] bytes =
        Wire.toBytes(
            ((Consumer<Buffer>) HELLO::write).andThen(out -> out.writeBytes(frames.toArray())));

    return bytes;
  }

  private static List<Note> notes(Random random) {
    List<Note> notes = new ArrayList<>();
    for (int i = random.nextInt(8); i >= 0; i--) {
      byte[] body = new byte[random.nextInt(200)];
      random.nextBytes(body);
      notes.add(new Note(random.nextLong(), body));
    }
    return notes;
  }

  private void feed(byte[] bytes, Random random) {
    received.clear();
    FrameReader reader = new FrameReader(Note.READER, this);
    Buffer in = new Buffer(256);
    boolean greeted = false;
    for (int at = 0; at < bytes.length; ) {
      int length = 1 + random.nextInt(Math.min(40, bytes.length - at));
      in.writeBytes(bytes, at, length);
      at += length;
      greeted = greeted || Hello.read(in) != null;
      for (boolean more = greeted; more; ) {
        more = reader.read(in);
      }
    }
  }

  @Test
  void howTheBytesAreSplitMakesNoDifference() {
    Random random = new Random(1);
    for (int round = 0; round < 2000; round++) {
      List<Note> notes = notes(random);
      feed(stream(notes), random);
      assertThat(stream(received)).isEqualTo(stream(notes));
    }
  }

  @Test
  void damagedBytesAreReadOrRejectedAsMalformed() {
    Random random = new Random(2);
    int rejected = 0;
    for (int round = 0; round < 20_000; round++) {
      byte[] bytes = stream(notes(random));
      for (int i = random.nextInt(6); i >= 0; i--) {
        bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
      }
      try {
        feed(bytes, random);
        assertThat(received.stream().mapToInt(note -> note.body().length).sum())
            .isLessThan(bytes.length);
      } catch (MalformedException | IndexOutOfBoundsException expected) {
        rejected++;
      }
    }
    assertThat(rejected).isBetween(2000, 18_000);
  }

  @Test
  void piecesCannotAddUpToMoreThanOneMessageMayHold() {
    FrameReader reader = new FrameReader(Note.READER, this);
    Buffer piece =
        new Buffer(256)
            .writeInt(Frame.PIECE.header(Outbox.PIECE_BYTES))
            .writeBytes(new byte[Outbox.PIECE_BYTES]);
    for (int i = 0; i < Message.MAX_BYTES / Outbox.PIECE_BYTES; i++) {
      assertThat(reader.read(piece.readerIndex(0))).isTrue();
    }
    assertThatThrownBy(() -> reader.read(piece.readerIndex(0)))
        .isInstanceOf(MalformedException.class);
  }
}
