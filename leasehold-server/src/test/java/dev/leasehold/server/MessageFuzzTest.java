package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/**
 * Feeds seeded bytes to every family of messages in the library and the servers. Families are found
 * by their static readers, so a new one is covered without being listed.
 */
class MessageFuzzTest {
  private static final int ROUNDS_PER_TAG = 3000;
  private static final int MOST_ALLOCATED_BYTES = 1 << 20;
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  @TestFactory
  Stream<DynamicTest> anyBytesAreRejectedOrReadAsAMessageThatWritesBackTheSame() throws Exception {
    Map<String, Message.Reader> readers = ProductClasses.readers();
    assertThat(readers).containsKeys("CoordinatorMessages", "ShardMessages", "RaftMessages");
    readers.put("Envelopes", Envelopes.reader(readers.get("ShardMessages")));
    return readers.entrySet().stream()
        .map(family -> DynamicTest.dynamicTest(family.getKey(), () -> fuzz(family.getValue())));
  }

  private static void fuzz(Message.Reader reader) {
    int messages = 0;
    for (int tag = 0; tag < Message.TAGS; tag++) {
      messages += fuzz(reader, tag);
    }
    assertThat(messages).as("inputs that were read as messages").isPositive();
  }

  /** Mutates the inputs that were accepted, so that the later fields of a message are reached. */
  private static int fuzz(Message.Reader reader, int tag) {
    Random random = new Random(tag);
    List<byte[]> accepted = new ArrayList<>();
    for (int round = 0; round < ROUNDS_PER_TAG; round++) {
      byte[] bytes = input(accepted, random);
      Message message;
      try {
        message = reader.read(tag, new Buffer(bytes));
      } catch (MalformedException
          | IndexOutOfBoundsException
          | IllegalArgumentException
          | ArithmeticException e) {
        assertThat(allocatedByRejecting(reader, tag, bytes)).isLessThan(MOST_ALLOCATED_BYTES);
        continue;
      }
      if (message == null) {
        break;
      }
      byte[] written = Wire.toBytes(out -> Messages.put(out, message));
      Buffer in = new Buffer(written);
      Message again = Messages.get(in, reader);
      assertThat(in.isReadable()).as("bytes left after %s", message).isFalse();
      assertThat(again.tag()).isEqualTo(tag);
      assertThat(Wire.toBytes(out -> Messages.put(out, again))).isEqualTo(written);
      accepted.add(bytes);
    }
    return accepted.size();
  }

  /** Measured on a second try, since the first may have loaded classes. */
  private static long allocatedByRejecting(Message.Reader reader, int tag, byte[] bytes) {
    long before = THREADS.getCurrentThreadAllocatedBytes();
    try {
      throw new AssertionError("Read this time: " + reader.read(tag, new Buffer(bytes)));
    } catch (RuntimeException expected) {
      return THREADS.getCurrentThreadAllocatedBytes() - before;
    }
  }

  /** Mostly small numbers, which pass as counts, flags and constants. */
  private static byte[] input(List<byte[]> accepted, Random random) {
    boolean fresh = accepted.isEmpty() || random.nextInt(4) == 0;
    byte[] bytes = fresh ? new byte[160] : accepted.get(random.nextInt(accepted.size())).clone();
    for (int left = fresh ? 400 : 1 + random.nextInt(3); left > 0; left--) {
      int at = random.nextInt(1 + random.nextInt(bytes.length));
      bytes[at] = (byte) (random.nextInt(8) == 0 ? random.nextInt() : random.nextInt(3));
    }
    if (random.nextInt(8) == 0) {
      // A huge count, where a reader might allocate before it checks.
      int at = random.nextInt(60);
      Arrays.fill(bytes, at, at + 1 + random.nextInt(10), (byte) 0xFF);
    }
    return bytes;
  }
}
