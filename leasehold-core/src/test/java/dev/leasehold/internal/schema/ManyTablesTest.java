package dev.leasehold.internal.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

/** The work that a payload takes, counted in allocated bytes, with one table open and with many. */
class ManyTablesTest {
  record Match(String map) {}

  record RankedMatch(String map, int rank) {}

  private static final Codec<Match> MATCH = Codecs.json(Match.class);
  private static final byte[] OF_NEWER_BUILD = "{\"map\":\"dunes\",\"rank\":0}".getBytes(UTF_8);

  @Test
  void aPayloadCostsNoMoreBesideManyTables() {
    assertThat(bytesOfPayloads(1000)).isLessThan(2 * bytesOfPayloads(1));
  }

  @SuppressWarnings("NullAway") // No field is held, so nothing looks at the cells.
  private static long bytesOfPayloads(int tables) {
    SchemaEntry entry = schemaOf("t", MATCH).addedTo(SchemaEntry.NONE);
    entry = schemaOf("t", Codecs.json(RankedMatch.class)).addedTo(entry);
    OpenSchemas schemas = new OpenSchemas();
    for (int i = 0; i < tables; i++) {
      TableSchema schema = schemaOf("match-" + i, MATCH);
      schemas.add(schema);
      schema.learn(entry);
    }
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long least = Long.MAX_VALUE;
    for (int i = 0; i < 20; i++) {
      long before = threads.getCurrentThreadAllocatedBytes();
      Match read = schemas.read(MATCH, Value.of(OF_NEWER_BUILD), (codec, missed) -> {});
      Match opened = schemas.open(MATCH, Value.of(MATCH.encode(read)), null, null);
      var unused = schemas.givenUpIn(Source.NO_TABLE);
      least = Math.min(least, threads.getCurrentThreadAllocatedBytes() - before);
      assertThat(opened).isEqualTo(new Match("dunes"));
    }
    return least;
  }

  private static TableSchema schemaOf(String table, Codec<?> codec) {
    return new TableSchema(table, (JsonCodec<?>) codec);
  }
}
