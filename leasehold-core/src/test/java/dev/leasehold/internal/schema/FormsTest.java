package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.internal.codec.Source;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Value;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each case is the source of two builds of a class V, which differ where it has {@code «old¦new»}.
 * Every build is compiled by itself, into another package. A last line that starts with a dot sets
 * up the application's mapper.
 */
class FormsTest {
  private static final String UNIT =
      """
      package build%d;
      import com.fasterxml.jackson.annotation.*;
      import com.fasterxml.jackson.core.*;
      import com.fasterxml.jackson.databind.*;
      import com.fasterxml.jackson.databind.annotation.*;
      import com.fasterxml.jackson.databind.module.*;
      import com.fasterxml.jackson.databind.ser.std.*;
      import com.fasterxml.jackson.databind.util.StdConverter;
      import com.fasterxml.jackson.datatype.jsr310.*;
      import com.fasterxml.jackson.datatype.jsr310.ser.*;
      import dev.leasehold.*;
      import java.io.IOException;
      import java.time.*;
      import java.time.format.*;
      import java.util.*;
      public interface Build {
        class Passing extends JsonSerializer<Object> {
          public void serialize(Object o, JsonGenerator g, SerializerProvider p) throws IOException {
            p.defaultSerializeValue(o, g);
          }
        }
        %s
        static Codec<V> codec() { return Codecs.json(%sV.class); }
      }
      """;

  private static final String DATE = "record V(@JsonFormat(pattern = \"%s\") LocalDate day) {}";

  @TempDir Path folder;
  private final Builds builds = new Builds();
  private int count;

  static Stream<Named<String>> refused() throws IOException {
    return casesIn("refused.txt");
  }

  static Stream<Named<String>> admitted() throws IOException {
    return casesIn("admitted.txt");
  }

  static Stream<Named<String>> unnoticed() throws IOException {
    return casesIn("unnoticed.txt");
  }

  private static Stream<Named<String>> casesIn(String file) throws IOException {
    try (InputStream in = FormsTest.class.getResourceAsStream("/forms/" + file)) {
      return Stream.of(new String(in.readAllBytes(), StandardCharsets.UTF_8).split("\n\n"))
          .map(each -> Named.of(each.lines().findFirst().orElseThrow(), each));
    }
  }

  @ParameterizedTest
  @MethodSource("refused")
  void aChangeOfMeaningIsRefusedUntilItIsAccepted(String both) throws Exception {
    Codec<?> older = compile(side(both, 1));
    Codec<?> newer = compile(side(both, 2));
    builds.open(older);
    SchemaEntry first = builds.entry;
    builds.open(compile(side(both, 1)));
    assertThat(builds.entry).as("after a move to another package: " + both).isEqualTo(first);
    accept(newer, both);
    builds.open(newer);
    builds.open(older);
  }

  @ParameterizedTest
  @MethodSource("admitted")
  void aHarmlessChangeIsAdmitted(String both) throws Exception {
    for (int side : new int[] {1, 2, 1}) {
      Codec<?> codec = compile(side(both, side));
      assertThat(catchThrowable(() -> builds.open(codec))).as(both).isNull();
    }
  }

  /** These are open bugs. */
  @ParameterizedTest
  @MethodSource("unnoticed")
  void someChangesOfMeaningAreStillAdmitted(String both) throws Exception {
    builds.open(compile(side(both, 1)));
    Codec<?> newer = compile(side(both, 2));
    assertThat(catchThrowable(() -> builds.open(newer)))
        .as("%s%s", KnownValueIssuesTest.NOW_HOLDS, both)
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(strings = {"sword", "weapon"})
  void aSubtypeNeverTakesTheIdOfOneThatIsStillThere(String id) throws Exception {
    String both =
        """
        sealed interface Item {}
        @JsonTypeName("«%1$s¦blade»") record Sword(int level) implements Item {}
        «¦@JsonTypeName("%1$s") record Weapon(int level) implements Item {}»
        record V(Item item) {}
        """
            .formatted(id);
    builds.open(compile(side(both, 1)));
    Codec<?> newer = compile(side(both, 2));
    assertThatThrownBy(() -> builds.open(newer)).hasMessageContainingAll("<blade>", "a new id");
  }

  /**
   * An open bug. A compiler picks a switch's instruction by how dense its keys are. Those change
   * with the JDK for an enum of the same file, and here with another switch.
   */
  @Test
  void aCaseBesideTheDefaultCountsOnlyInASparseSwitch() throws Exception {
    String both =
        """
        static int unrelated(Month month) {
          return switch (month) {
            case JANUARY, «MAY, JULY, MARCH¦MARCH, APRIL, JUNE, MAY, AUGUST, OCTOBER, NOVEMBER, JULY» -> 1;
            default -> 0;
          };
        }
        record Item(@JsonValue int code, String name) {
          @JsonCreator(mode = JsonCreator.Mode.DELEGATING) static Item of(int code) {
            switch (Month.of(code)) {
              case JANUARY: return new Item(code, "sled");
              case JULY: return new Item(code, "boat");
              case MAY: default: return new Item(code, "cart");
            }
          }
        }
        record V(Item item) {}
        """;
    builds.open(compile(side(both, 1)));
    Codec<?> recompiled = compile(side(both, 2));
    assertThatThrownBy(
            () -> builds.open(recompiled),
            KnownValueIssuesTest.NOW_HOLDS + "the same creator is admitted")
        .hasMessageContaining("--accept ");
  }

  @Test
  void acceptingOneChangeAdmitsNoOther() throws Exception {
    builds.open(compile(DATE.formatted("dd/MM/yyyy")));
    accept(compile(DATE.formatted("dd/MM/uuuu")), "");
    Codec<?> swapped = compile(DATE.formatted("MM/dd/yyyy"));
    assertThatThrownBy(() -> builds.open(swapped))
        .hasMessageContainingAll("$.day", "MM/dd/yyyy", "dd/MM/yyyy", "new name");
  }

  @Test
  void aWrapperThatStartsToConvertIsAdmittedAndMisreadsNothing() throws Exception {
    String source = "record Level(@JsonValue int n) { %s } record V(Level level) {}";
    builds.open(compile(source.formatted("")));
    Codec<?> capping = compile(source.formatted("public Level { n = Math.min(n, 60); }"));
    builds.open(capping);
    assertThatThrownBy(() -> capping.decode(Builds.json("{'level':70}")))
        .hasMessageContaining("would change what is stored");
  }

  @Test
  void aFormattedValueIsNotShownBeforeTheEntryHasAnswered() throws Exception {
    TableSchema schema = new TableSchema("t", (JsonCodec<?>) compile(DATE.formatted("MM/dd/yyyy")));
    assertThat(schema.readsWithoutEntry(Builds.json("{'day':'02/01/2027'}"))).isFalse();
  }

  @Test
  void examiningACreatorInitialisesNoClass() throws Exception {
    String source =
        """
        interface Source { String prefix(); }
        enum Names implements Source { ALL;
          static { System.setProperty("FormsTest.initialised", "yes"); }
          public String prefix() { return "item"; }
        }
        record Item(@JsonValue int code, String name) {
          @JsonCreator(mode = JsonCreator.Mode.DELEGATING) static Item of(int code) {
            return new Item(code, switch (Names.ALL) { case ALL -> Names.ALL.prefix() + code; });
          }
        }
        record V(Item item) {}
        """;
    builds.open(compile(source));
    assertThat(builds.entry.find(1, Line.Step.FORM, "(details) item").kinds())
        .filteredOn(fact -> !fact.equals(Forms.UNPACKED))
        .singleElement()
        .asString()
        .matches(" .creator. is [0-9a-f]{16}");
    assertThat(System.clearProperty("FormsTest.initialised")).isNull();
  }

  @Test
  void aShortLegendShowsThatTheOrdinalsBehindACreatorHaveMoved() throws Exception {
    String source =
        """
        enum Kind { %s }
        record Item(@JsonValue int code, Kind kind) {
          @JsonCreator(mode = JsonCreator.Mode.DELEGATING) static Item of(int code) {
            return new Item(code, Kind.values()[code]);
          }
        }
        record V(Item item) {}
        """;
    String kinds = IntStream.range(0, 500).mapToObj(i -> "K" + i).collect(Collectors.joining(","));
    Value event =
        PayloadType.withLegend(
            compile(source.formatted(kinds)), Value.of(Builds.json("{'item':0}")));
    assertThat(event.size()).isLessThan(1500);

    OpenSchemas schemas = new OpenSchemas();
    assertThat(
            (Object)
                schemas.read(compile(source.formatted(kinds + ",BOW")), event, Source.ONLY_COPY))
        .asString()
        .contains("K0");
    Codec<?> moved = compile(source.formatted("BOW," + kinds));
    assertThatThrownBy(() -> schemas.read(moved, event, Source.ONLY_COPY))
        .hasMessageContaining("$.item in another sense");

    Codec<?> swapped = compile(source.formatted(kinds.replace("K0,K1,", "K1,K0,")));
    assertThat(catchThrowable(() -> schemas.read(swapped, event, Source.ONLY_COPY)))
        .as(KnownValueIssuesTest.NOW_HOLDS + "a swap among the early ones is refused")
        .isNull();
  }

  /** If this fails, the release would refuse builds that have not changed. */
  @Test
  void theStoredFactsStayAsTheyAre() throws Exception {
    List<Named<String>> parts = casesIn("stored.txt").toList();
    builds.open(compile(parts.get(0).getPayload()));
    assertThat(
            builds.entry.list().stream()
                .filter(each -> each.line().step() == Line.Step.FORM)
                .flatMap(each -> each.line().kinds().stream().map(fact -> each.path() + fact))
                .sorted())
        .containsExactlyElementsOf(parts.get(1).getPayload().lines().toList());
  }

  private void accept(Codec<?> refused, String source) {
    Throwable refusal = catchThrowable(() -> builds.open(refused));
    assertThat(refusal).as(source).isInstanceOf(CodecException.class);
    assertThat(refusal).as(source).hasMessageContaining("--accept ");
    String code = refusal.getMessage().replaceAll(".*--accept ", "");
    builds.entry = SchemaEntry.of(Forms.accepting(builds.entry.toBytes(), code));
  }

  private static String side(String both, int side) {
    return both.replaceAll("«([^¦]*)¦([^»]*)»", "$" + side);
  }

  private Codec<?> compile(String source) throws Exception {
    String[] parts = source.split("\n(?=\\.)", 2);
    String mapper =
        parts.length == 1
            ? ""
            : "new ObjectMapper().registerModule(new JavaTimeModule())" + parts[1] + ", ";
    Path file = folder.resolve("Build.java");
    Files.writeString(file, UNIT.formatted(++count, parts[0], mapper));
    List<String> jars = new ArrayList<>();
    for (Class<?> each :
        List.of(
            Codec.class,
            ObjectMapper.class,
            JsonParser.class,
            JsonFormat.class,
            JavaTimeModule.class)) {
      jars.add(
          Path.of(each.getProtectionDomain().getCodeSource().getLocation().toURI()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String[] arguments = {
      "-proc:none", "-cp", String.join(File.pathSeparator, jars), "-d", "" + folder, "" + file
    };
    int status = ToolProvider.getSystemJavaCompiler().run(null, null, errors, arguments);
    assertThat(status).as(errors.toString(StandardCharsets.UTF_8)).isZero();
    ClassLoader loader =
        new URLClassLoader(new URL[] {folder.toUri().toURL()}, getClass().getClassLoader());
    return (Codec<?>) loader.loadClass("build" + count + ".Build").getMethod("codec").invoke(null);
  }
}
