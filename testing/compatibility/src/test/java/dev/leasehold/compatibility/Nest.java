package dev.leasehold.compatibility;

import static dev.leasehold.compatibility.Models.pick;

import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * The source of one class, whose seed nests a few of Jackson's structural features around a leaf.
 * Its {@code sample()} returns a value that uses them all.
 */
final class Nest {
  /** Each line has a type and an expression for a value of it. */
  private static final List<String> LEAVES =
      """
      Long | 500L
      String | "é sword"
      Double | 0.1
      Float | 1.5f
      Short | (short) 7
      Character | 'c'
      Boolean | true
      byte[] | new byte[] {1, -1}
      long[] | new long[] {3, 1}
      double[] | new double[] {0.5}
      char[] | new char[] {'a'}
      UUID | new UUID(10, 2)
      Instant | Instant.ofEpochSecond(9, 7)
      LocalDate | LocalDate.of(2001, 2, 3)
      Duration | Duration.ofMinutes(90)
      Date | new Date(5000)
      OptionalInt | OptionalInt.of(3)
      java.math.BigDecimal | new java.math.BigDecimal("1.10")
      java.net.URI | java.net.URI.create("a:b")
      DayOfWeek | DayOfWeek.FRIDAY
      EnumSet<DayOfWeek> | EnumSet.of(DayOfWeek.FRIDAY, DayOfWeek.MONDAY)
      Set<String> | new LinkedHashSet<>(List.of("b", "a", "c"))
      TreeMap<String, Integer> | new TreeMap<>(Map.of("b", 1, "a", 0))
      Object | new LinkedHashMap<>(Map.of("n", 1))
      JsonNode | new ObjectMapper().createObjectNode().put("b", 1).put("a", "x")
      Named | Named.ONE
      Coded | Coded.ONE
      Secret | new Secret("pin")
      """
          .lines()
          .toList();

  /**
   * Each has a type, an expression and perhaps declarations, around a value {@code $v} of the type
   * {@code $T}. The sign # makes a name unique.
   */
  private static final List<String> HOLDERS =
      """
      List<$T> | new ArrayList<$T>(List.<$T>of($v, $v))
      Set<$T> | new LinkedHashSet<$T>(List.<$T>of($v, $v))
      Deque<$T> | new LinkedList<$T>(List.<$T>of($v, $v))
      Map<String, $T> | Nests.<String, $T>map("b", $v, "a", $v)
      Map<Named, $T> | Nests.<Named, $T>map(Named.TWO, $v, Named.ONE, $v)
      Map<Long, $T> | Nests.<Long, $T>map(2L, $v, 1L, $v)
      Map<Year, $T> | Nests.<Year, $T>map(Year.of(2002), $v, Year.of(2001), $v)
      Optional<$T> | Optional.<$T>of($v)
      java.util.concurrent.atomic.AtomicReference<$T> | new java.util.concurrent.atomic.AtomicReference<$T>($v)
      A#[] | new A#[] {new A#($v), null} | public record A#($T v) {}
      A# | new A#(0, $v) | public record A#(int n, $T v) {}
      A#<$T> | new A#<$T>($v) | public record A#<X>(X v) {}
      A# | new A#($v, null, 0) | @JsonInclude(JsonInclude.Include.NON_DEFAULT) public record A#(@JsonAlias("old") $T v, String s, int n) {}
      A# | new A#(List.<$T>of($v, $v)) | public record A#(List<$T> v) { public A# { v = v == null ? List.of() : List.copyOf(v); } }
      A# | new A#($v) | public record A#($T v) { @JsonProperty public int getShown() { return 3; } public boolean isRare() { return true; } }
      A# | new A#().with($v) | public static class A# { $F public int lives = 3; }
      A# | new A#().with($v) | @JsonInclude(JsonInclude.Include.NON_DEFAULT) public static class A# { $F public int lives = 3; public List<String> tags = new ArrayList<>(); }
      A# | new A#().with($v) | @JsonFormat(shape = JsonFormat.Shape.ARRAY) public static class A# { $F public int n = 1; }
      A# | new A#().with($v) | public static class A# { @JsonSetter(nulls = Nulls.SKIP) $F }
      A# | new A#().with($v) | public static class A# { $F @JsonMerge public List<String> tags = new ArrayList<>(); }
      A# | new A#().with($v) | public static class A# { $F @JsonFormat(shape = JsonFormat.Shape.STRING) public long n = 4; private final Object lock = new Object(); }
      A# | new A#().with($v) | public static class A# { $F private List<String> mail; public List<String> getMail() { if (mail == null) mail = new ArrayList<>(); return mail; } }
      A# | new A#().put($v) | public static class A# { private $T held; public $T getV() { return held; } public void setV($T v) { held = v; } A# put($T v) { held = v; return this; } }
      A# | new A#().put($v) | public static class A# { private transient $T v; public $T getV() { return v; } public void setV($T v) { this.v = v; } A# put($T v) { this.v = v; return this; } }
      A# | new A#().put($v) | public static class A# { private $T v; public Optional<$T> getV() { return Optional.ofNullable(v); } public void setV($T v) { this.v = v; } A# put($T v) { this.v = v; return this; } }
      A# | new A#().put($v) | public static class A# { private final List<$T> held = new ArrayList<>(); public List<$T> getAll() { return held; } A# put($T v) { held.add(v); return this; } }
      A# | new A#().put($v) | public static class A# { private final Map<Integer, $T> at = new TreeMap<>(); public List<$T> getAll() { return new ArrayList<>(at.values()); } public void setAll(List<$T> all) { all.forEach(this::put); } A# put($T v) { at.put(at.size(), v); return this; } }
      A# | A#.of($v) | public static class A# { public final $T v; private A#($T v) { this.v = v; } @JsonCreator static A# of(@JsonProperty("v") $T v) { return new A#(v); } }
      A# | new A#($v) | public static class A# { private final $T v; @JsonCreator(mode = JsonCreator.Mode.DELEGATING) A#($T v) { this.v = v; } @JsonValue $T v() { return v; } }
      A# | new B#().withV($v).build() | @JsonDeserialize(builder = B#.class) public static class A# { public final $T v; public final int n; A#($T v, int n) { this.v = v; this.n = n; } } public static class B# { private $T v; private int n = 2; public B# withV($T v) { this.v = v; return this; } public B# withN(int n) { this.n = n; return this; } public A# build() { return new A#(v, n); } }
      B# | new B#().put($v) | public static class A# { $F public int n = 1; } public static class B# { public int n = 2; @JsonUnwrapped(prefix = "p#_") public A# in = new A#(); B# put($T v) { in.v = v; return this; } }
      B# | new B#(1, new A#($v)) | public record A#($T v) {} public record B#(int n, @JsonUnwrapped A# in) {}
      A# | new A#().put("y", $v).put("x", $v) | public static class A# { public int n = 1; private final Map<String, $T> more = new LinkedHashMap<>(); @JsonAnyGetter Map<String, $T> more() { return more; } @JsonAnySetter A# put(String k, $T v) { more.put(k, v); return this; } }
      I# | new A#($v) | public sealed interface I# {} public record A#($T v) implements I# {} public record B#() implements I# {}
      I# | new A#($v) | @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_OBJECT) $S public record A#($T v) implements I# {}
      I# | new A#($v) | @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY) $S public record A#($T v) implements I# {}
      I# | new A#($v) | @JsonTypeInfo(use = JsonTypeInfo.Id.DEDUCTION) $S public record A#($T v) implements I# {}
      I# | new A#($v, "a") | @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "kind", visible = true) $S public record A#($T v, String kind) implements I# {}
      I# | new A#($v) | @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXISTING_PROPERTY, property = "kind") $S public record A#($T v) implements I# { public String getKind() { return "a"; } }
      B# | new B#(new A#($v)) | $S public record A#($T v) implements I# {} public record B#(@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, property = "t") I# in) {}
      B# | new B#().put(new A#($v)) | $S public record A#($T v) implements I# {} public static class B# { @JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.EXTERNAL_PROPERTY, property = "t") public I# in; B# put(I# i) { in = i; return this; } }
      I# | new A#($v) | @JsonDeserialize(as = A#.class) public interface I# {} public record A#($T v) implements I# {}
      A# | new A#().with($v).loop() | @JsonIdentityInfo(generator = ObjectIdGenerators.IntSequenceGenerator.class) public static class A# { $F public List<A#> all = new ArrayList<>(); A# loop() { all.add(this); return this; } }
      B# | B#.of(new A#().with($v)) | @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id") public static class A# { $F public int id = ++ids; } public record B#(A# one, A# same) { static B# of(A# a) { return new B#(a, a); } }
      B# | new B#().put(new A#().with($v)) | @JsonIdentityInfo(generator = ObjectIdGenerators.PropertyGenerator.class, property = "id") public static class A# { $F public int id = ++ids; } public static class B# { @JsonIdentityReference(alwaysAsId = true) public A# early; public A# whole; B# put(A# a) { early = whole = a; return this; } }
      B# | new B#().put(new A#().with($v)) | public static class A# { $F @JsonBackReference public B# owner; } public static class B# { @JsonManagedReference public List<A#> all = new ArrayList<>(); B# put(A# a) { all.add(a); a.owner = this; return this; } }
      """
          .lines()
          .toList();

  /** What the classes of all seeds use. */
  static final String COMMON =
      """
      import java.util.*;
      public class Nests {
        static <K, V> Map<K, V> map(K one, V first, K other, V second) {
          Map<K, V> map = new LinkedHashMap<>();
          map.put(one, first);
          map.put(other, second);
          return map;
        }
      }
      """;

  final String name;
  final String source;

  /** The part of the source that the seed has drawn. */
  final String drawn;

  Nest(int seed) {
    Random random = new Random(new SplittableRandom(seed).nextLong());
    name = "Nest" + seed;
    String[] inner = pick(random, LEAVES).split(" \\| ", -1);
    StringBuilder declared = new StringBuilder();
    for (int depth = 1 + random.nextInt(3); depth > 0; depth--) {
      inner =
          pick(random, HOLDERS)
              .replace("$F", "public $T v; A# with($T v) { this.v = v; return this; }")
              .replace(
                  "$S",
                  "@JsonSubTypes(@JsonSubTypes.Type(value = A#.class, name = \"a\")) public interface I# {}")
              .replace("#", "" + depth)
              .replace("$T", inner[0])
              .replace("$v", inner[1])
              .split(" \\| ", -1);
      declared.append(inner.length > 2 ? inner[2] + "\n" : "");
    }
    drawn = declared + "public record Root(long gold, " + inner[0] + " held) {}";
    source =
        """
        import com.fasterxml.jackson.annotation.*;
        import com.fasterxml.jackson.databind.*;
        import com.fasterxml.jackson.databind.annotation.*;
        import java.time.*;
        import java.util.*;
        public class %s {
          static int ids;
          static int nonce;
          public enum Named { @JsonProperty("first") ONE, TWO }
          public enum Coded { ONE; @JsonValue int code() { return 7; } }
          public record Secret(String plain) {
            @JsonValue String sealed() { return ++nonce + ":" + plain; }
            @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
            static Secret open(String text) { return new Secret(text.split(":")[1]); }
          }
          public static Root sample() { return new Root(5, %s); }
          public static void reset() { ids = 1000; }
          %s
        }
        """
            .formatted(name, inner[1], drawn);
  }
}
