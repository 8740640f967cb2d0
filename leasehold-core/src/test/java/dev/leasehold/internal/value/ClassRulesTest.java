package dev.leasehold.internal.value;

import static dev.leasehold.internal.value.Writes.json;
import static dev.leasehold.internal.value.Writes.stored;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Stored;
import dev.leasehold.internal.codec.json.JsonCodec;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URISyntaxException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.UnaryOperator;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What class files prove. Each case is the body of a class, which is compiled here. */
class ClassRulesTest {
  @TempDir Path folder;

  /** Returns the class, whose loader serves its class file as an edit has left it. */
  private Class<?> compile(String body, UnaryOperator<byte[]> classFile) throws Exception {
    Path source = folder.resolve("A.java");
    Files.writeString(
        source,
        "import com.fasterxml.jackson.annotation.*; import dev.leasehold.*; import java.time.*; import java.util.*; "
            + (body.contains("record A") ? body : "public class A { " + body + " }"));
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-cp",
                    jarOf(Stored.class)
                        + File.pathSeparator
                        + jarOf(JsonProperty.class)
                        + File.pathSeparator
                        + jarOf(ObjectMapper.class),
                    source.toString()))
        .isZero();
    return new ClassLoader(getClass().getClassLoader()) {
      @Override
      protected Class<?> findClass(String name) throws ClassNotFoundException {
        byte[] bytes = read(name + ".class");
        if (bytes == null) {
          throw new ClassNotFoundException(name);
        }
        return defineClass(name, bytes, 0, bytes.length);
      }

      @Override
      public InputStream getResourceAsStream(String name) {
        byte[] bytes = classFile.apply(read(name));
        return bytes == null ? null : new ByteArrayInputStream(bytes);
      }
    }.loadClass("A");
  }

  private static Path jarOf(Class<?> type) throws URISyntaxException {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  private byte[] read(String name) {
    try {
      return Files.readAllBytes(folder.resolve(name));
    } catch (IOException absent) {
      return null;
    }
  }

  private Codec<?> codecOf(String body) throws Exception {
    return Codecs.json(compile(body, UnaryOperator.identity()));
  }

  private static <V> void assertStoresFive(Codec<V> codec) {
    assertThat(stored(Writes.update(codec, json("{'v':5}"), value -> value)))
        .containsExactly("{'v':5}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "long v; public synchronized long getV() { return Math.max(0, v); }",
        "long v; final Object lock = new Object(); public long getV() { synchronized (lock) { return v; } }",
        "long v; final java.util.concurrent.locks.Lock l = new java.util.concurrent.locks.ReentrantLock(); public long getV() { l.lock(); try { return v; } finally { l.unlock(); } }",
        "long v; public long getV() { System.out.print(\"\"); return v; }",
        "long v; transient long used; public long getV() { used = System.nanoTime(); return v; }",
        "long v; static boolean closed; public long getV() { if (closed) throw new IllegalStateException(); return v; }",
        "long v; static final Long MAX = 9L; public long getV() { assert v >= 0; return Math.min(MAX, v); }",
        "long v; static final List<Long> BANNED = List.of(1L); public long getV() { return BANNED.contains(v) ? 0 : v; }",
        "long v; static final List<Long> ALL = List.copyOf(List.of(1L)); public long getV() { return v * ALL.size(); }",
        "Long v; public Long getV() { if (v == null) v = 0L; return v; }",
        "final java.util.concurrent.atomic.AtomicLong n = new java.util.concurrent.atomic.AtomicLong(); public long getV() { return n.get(); } public void setV(long v) { n.set(v); }",
        "long ms = System.currentTimeMillis(); public long getV() { return ms / 1000; } public void setV(long v) { ms = v * 1000; }",
        "public long v = System.nanoTime(); private int max = 9; private final List<String> events = new ArrayList<>();",
        "public long v; public long getAge() { return System.nanoTime() - v; }",
        "@Stored(Stored.As.FIELD) long v; public long getV() { return v + System.nanoTime(); }",
        "public record A(long v) { public A { v = v == 0 ? System.nanoTime() : v; } }"
      })
  void harmlessCodeNeedsNoChange(String body) throws Exception {
    assertStoresFive(codecOf(body));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "public long getV() { return v + System.currentTimeMillis() / 3600000; }",
        "public long getV() { if (LocalDate.now().getYear() > 3000) return 0; return v; }",
        "public long getV() { long n = v; while (Math.random() > 1) n++; return n; }",
        "public long getV() { return grown(); } long grown() { return B.add(v); } static class B { static long add(long n) { return n + new Date().getTime(); } }",
        "static long rate = 1; public long getV() { return v * rate; }",
        "static final long[] TICK = {0}; public long getV() { return v + TICK[0]; }",
        "enum B { ONE; long tick; } public long getV() { return v + B.ONE.tick; }",
        "transient long loaded = System.nanoTime(); public long getV() { return v + loaded; }",
        "public long getV() { return Optional.of(v).map(n -> n + System.nanoTime()).get(); }",
        "public long getV() { grow(); return v; } void grow() { if (Year.now().isLeap()) v++; }",
        "public long getV() { B.grow(this); return v; } static class B { static void grow(A a) { a.v += Year.now().getValue(); } }"
      })
  void aStoredGetterThatTakesSomethingFromOutsideIsRefused(String getter) {
    assertThatThrownBy(() -> codecOf("long v; " + getter))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("A.getV()", "@Stored(FIELD)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "LocalDate u = LocalDate.now();",
        "static final Map<Long, Long> PRICES = new HashMap<>(Map.of(1L, 5L)); Long u = PRICES.get(1L);",
        "boolean u; A() { if (Year.now().isLeap()) u = true; }",
        "String u; A() { this(System.getenv(\"ZONE\")); } A(String zone) { u = zone; }",
        "final List<Year> u = new ArrayList<>(); A() { u.add(Year.now()); }",
        "final List<Year> u = new ArrayList<>(); A() { fill(u); } static void fill(List<Year> l) { l.add(Year.now()); }",
        "final List<Year> u = new ArrayList<>(); A() { List.of(1).forEach(n -> u.add(Year.now())); }",
        "B u = new B(); static class B { Year made = Year.now(); }",
        "int u; public void setV(long v) { this.v = v; touch(); } void touch() { u = Year.now().getValue(); }",
        "int u; @JsonCreator static A of(@JsonProperty(\"v\") long v) { A a = new A(); a.v = v; a.u = Year.now().getValue(); return a; }"
      })
  void soIsAFieldThatIsNotStoredAndThatDecodingFillsFromOutside(String field) {
    assertThatThrownBy(() -> codecOf("public long v; " + field))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("A.u is not stored", "transient");
  }

  @Test
  void suchAFieldBehindASerializerRefusesOnlyWrites() throws Exception {
    String converted =
        "long v; long u = Year.now().getValue(); @JsonCreator(mode = JsonCreator.Mode.DELEGATING) static A of(long n) { A a = new A(); a.%1$s = n; return a; } @JsonValue long json() { return %1$s; }";
    Codec<?> losing = codecOf(converted.formatted("v"));
    assertThat(json("5").decode(losing)).hasFieldOrPropertyWithValue("v", 5L);
    assertThat(Writes.update(losing, json("5"), a -> a).cause())
        .hasMessageContaining("A.u is not stored");
    assertThat(stored(Writes.update(codecOf(converted.formatted("u")), json("5"), a -> a)))
        .containsExactly("5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"YYYY-MM-dd", "yyyy-MM-dd e", "d MMM yyyy", "yyyy-MM-dd hh a"})
  void aPatternThatDependsOnTheLocaleNeedsOne(String pattern) throws Exception {
    String body = "@JsonFormat(pattern = \"" + pattern + "\"%s) public LocalDateTime v;";
    assertThatThrownBy(() -> codecOf(body.formatted("")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("locale = ");
    assertThat(codecOf(body.formatted(", locale = \"en\""))).isNotNull();
  }

  @Test
  void aRecordThatAlwaysStampsAComponentIsRefused() {
    assertThatThrownBy(() -> codecOf("public record A(Year v) { public A { v = Year.now(); } }"))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("A.v", "Year.now");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "3 | public long v = 3; public UUID id = UUID.randomUUID();",
        "[] | public record A(String name, List<Long> v) { public A { name.length(); v = v == null ? List.of() : List.copyOf(v); } }",
        "0 | public record A(long gold, long v) { public A { if (gold < 100) throw new IllegalArgumentException(); } }",
        " | public int v = Year.now().getValue();",
        " | public record A(List<Long> all, Set<Long> v) { public A { if (v == null) { v = new HashSet<>(); all.forEach(v::add); } } }",
        "3 | @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = A.B.class) public record A(long at, long v) { static class B { long at = System.nanoTime(), v = 3; public B withAt(long n) { at = n; return this; } public B withV(long n) { v = n; return this; } public A build() { return new A(at, v); } } }",
        "3 | @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = A.B.class) public record A(long at, long v) { A(B b) { this(b.at, b.v); } static class B { long at, v = 3; public B withAt(long n) { at = n; return this; } public B withV(long n) { v = n; return this; } public A build() { return new A(this); } } }",
        " | @com.fasterxml.jackson.databind.annotation.JsonDeserialize(builder = A.B.class) public record A(long at, long v) { static class B { long at, v; public B withAt(long n) { at = n; return this; } public B withV(long n) { v = n; return this; } public A build() { return new A(at, v == 0 ? at : v); } } }",
        "0 | public long at, v; A(long at, long v) { this.at = at; this.v = v; } @JsonCreator static A of(@JsonProperty(\"at\") long at, @JsonProperty(\"v\") long v) { return new A(at, v); }",
        " | public record A(long gold, Long v) { public A { v = v == null ? gold / 10 : v; } }",
        " | public long v; long gold; public long getGold() { return gold; } public void setGold(long g) { gold = g; v = 1; }"
      })
  void aDefaultIsKnownOnlyIfItIsAConstant(String json, String body) throws Exception {
    assertThat(((JsonCodec<?>) codecOf(body)).outline().members())
        .filteredOn(field -> field.name().equals("v"))
        .extracting(member -> member.missing().constant())
        .containsExactly(json);
  }

  @Test
  void theClassFileOfAJdkThatIsNewerThanAsmIsRead() throws Exception {
    assertStoresFive(
        Codecs.json(
            compile(
                "long v; public long getV() { return v; }",
                bytes -> ByteBuffer.wrap(bytes).putShort(6, (short) 200).array())));
  }

  @Test
  void withoutAClassFileOnlyAGetterNeedsAnAnnotation() throws Exception {
    String bean =
        "long v; public long getV() { return v; } public void setV(long v) { this.v = v; }";
    for (String body :
        List.of(
            "public long v;",
            "public record A(long v) {}",
            "public record A(@JsonProperty long v) {}",
            "@Stored(Stored.As.FIELD) " + bean,
            "@Stored(Stored.As.GETTER) " + bean)) {
      assertStoresFive(Codecs.json(compile(body, bytes -> null)));
    }
    assertThatThrownBy(() -> Codecs.json(compile(bean, bytes -> null)))
        .hasMessageContainingAll("class file", "@Stored");
  }
}
