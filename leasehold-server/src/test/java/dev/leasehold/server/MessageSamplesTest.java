package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.lease.CoordinatorMessages;
import dev.leasehold.internal.protocol.Encodings;
import dev.leasehold.internal.rpc.Envelopes;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A record with a {@link Tag} is written as it is declared, so an innocent edit could change the
 * wire or a log. Each has a line in a file of {@code messages/}: its bytes, which never change, and
 * how they read.
 */
class MessageSamplesTest {
  @Test
  void eachDeclaredMessageHasASampleThatReadsAndWritesAsItDid() throws Exception {
    Message.Reader reader =
        Envelopes.reader(
            ProductClasses.readers().values().stream().reduce(Message.Reader::or).orElseThrow());
    List<Class<?>> sampled = new ArrayList<>();
    for (String line : samples()) {
      byte[] bytes = HexFormat.of().parseHex(line, 0, line.indexOf(' '));
      Message message = Messages.get(new Buffer(bytes), reader);
      String written = HexFormat.of().formatHex(Wire.toBytes(out -> Messages.put(out, message)));
      String shown = message.toString().replaceAll("\\[B@\\w+", "bytes");
      assertThat(written + " " + shown).isEqualTo(line);
      sampled.add(message.getClass());
    }
    assertThat(ProductClasses.all())
        .filteredOn(type -> type.isAnnotationPresent(Tag.class))
        .containsExactlyInAnyOrderElementsOf(sampled);
  }

  private static List<String> samples() throws IOException {
    List<String> lines = new ArrayList<>();
    try (var files = Files.newDirectoryStream(Path.of("src/test/resources/messages"))) {
      for (Path file : files) {
        lines.addAll(Files.readAllLines(file));
      }
    }
    return lines;
  }

  @ParameterizedTest
  @ValueSource(ints = {64, 65, 67, 69, 74, 75})
  void theDirectoryTurnsAwayAnOversizedKey(int tag) {
    Buffer in = new Buffer(64);
    Encodings.putKey(in, new Key("t", "\u20ac".repeat(500)));
    in.writeBytes(new byte[32]);
    assertThatThrownBy(() -> CoordinatorMessages.READER.read(tag, in))
        .isInstanceOf(MalformedException.class)
        .hasMessageContaining("a key of");
  }
}
