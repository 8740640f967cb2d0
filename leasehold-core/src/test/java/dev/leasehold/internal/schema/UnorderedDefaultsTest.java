package dev.leasehold.internal.schema;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** "Aa" and "BB" have one hash, so the order of insertion stands in for the order of a JVM. */
class UnorderedDefaultsTest {
  private SchemaEntry entry = SchemaEntry.NONE;

  static class Before {
    public String name = "ada";
  }

  static final class OneJvm extends Before {
    public Map<String, Set<String>> tags = hashed("Aa", "BB");
  }

  static final class OtherJvm extends Before {
    public Map<String, Set<String>> tags = hashed("BB", "Aa");
  }

  static final class Changed extends Before {
    public Map<String, Set<String>> tags = hashed("Aa", "CC");
  }

  static final class Linked extends Before {
    public LinkedHashSet<String> tags = new LinkedHashSet<>(List.of("BB", "Aa"));
  }

  record OtherJvmsRecord(String name, Map<String, Set<String>> tags) {
    OtherJvmsRecord {
      tags = tags == null ? hashed("BB", "Aa") : tags;
    }
  }

  private static Map<String, Set<String>> hashed(String first, String second) {
    Map<String, Set<String>> map = new HashMap<>();
    map.put(first, new HashSet<>(List.of(first, second)));
    map.put(second, new HashSet<>(List.of(first, second)));
    return map;
  }

  @SuppressWarnings("unchecked")
  private <V> Codec<V> open(Class<V> type) {
    TableSchema schema = new TableSchema("t", (JsonCodec<V>) Codecs.json(type));
    entry = SchemaEntry.of(schema.addedTo(entry).toBytes());
    schema.learn(entry);
    return (Codec<V>) schema.codec;
  }

  private <V> String rewrittenByOlderBuild(Class<V> type, V value) {
    open(Before.class);
    byte[] stored = Value.encode(open(type), value).bytes();
    Codec<Before> older = open(Before.class);
    return new String(Value.encode(older, Value.of(stored).decodeWhole(older)).bytes(), UTF_8);
  }

  @Test
  void theOrderOfAnUnorderedDefaultIsNoChange() {
    List.of(Before.class, OtherJvm.class, OneJvm.class).forEach(this::open);
    assertThat(entry.field("$.tags").unset())
        .isEqualTo("{\"Aa\":[\"Aa\",\"BB\"],\"BB\":[\"Aa\",\"BB\"]}");
    assertThatThrownBy(() -> open(Changed.class)).hasMessageContaining("$.tags");
  }

  @Test
  void anOlderBuildKnowsTheDefaultWhicheverJvmStoredIt() {
    assertThat(rewrittenByOlderBuild(OneJvm.class, new OneJvm())).doesNotContain("tags");
    assertThat(rewrittenByOlderBuild(OtherJvm.class, new OtherJvm())).doesNotContain("tags");
    assertThat(rewrittenByOlderBuild(OtherJvmsRecord.class, new OtherJvmsRecord("ada", null)))
        .doesNotContain("tags");
  }

  @Test
  void aReorderedLinkedSetCountsAsSet() {
    Linked value = new Linked();
    assertThat(rewrittenByOlderBuild(Linked.class, value)).doesNotContain("tags");
    value.tags = new LinkedHashSet<>(List.of("Aa", "BB"));
    assertThatThrownBy(() -> rewrittenByOlderBuild(Linked.class, value))
        .hasMessageContaining("tags");
  }

  record Reply(OtherJvmsRecord player) {}

  record BeanReply(List<OtherJvm> players) {}

  @Test
  void aResultHasItAsTheEntryDoes() {
    open(OneJvm.class);
    String unset = entry.field("$.tags").unset();
    assertThat(asResult(Reply.class, new Reply(new OtherJvmsRecord("ada", null)))).contains(unset);
    assertThat(asResult(BeanReply.class, new BeanReply(List.of(new OtherJvm())))).contains(unset);
  }

  private static <R> String asResult(Class<R> type, R result) {
    return new String(
        Value.encode(((JsonCodec<R>) Codecs.json(type)).forPayloads(), result).bytes(), UTF_8);
  }
}
