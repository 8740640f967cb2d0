package dev.leasehold.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonAlias;
import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.codec.json.JsonCodec;
import dev.leasehold.internal.value.Effect;
import dev.leasehold.internal.value.Value;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import kotlin.Unit;
import org.jetbrains.kotlin.cli.common.ExitCode;
import org.jetbrains.kotlin.cli.jvm.K2JVMCompiler;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compiles models.kt with the real compiler, and stores what it makes. */
class KotlinTest {
  private static URLClassLoader loader;

  @BeforeAll
  static void compileModels(@TempDir Path classes) throws Exception {
    loader = compile(Path.of(KotlinTest.class.getResource("/models.kt").toURI()), classes);
  }

  static URLClassLoader compile(Path source, Path classes) throws Exception {
    ByteArrayOutputStream messages = new ByteArrayOutputStream();
    ExitCode exit =
        new K2JVMCompiler()
            .exec(
                new PrintStream(messages, true, UTF_8),
                "-no-stdlib",
                "-no-reflect",
                "-jvm-target",
                "17",
                "-cp",
                jarOf(Unit.class)
                    + File.pathSeparator
                    + jarOf(JsonAlias.class)
                    + File.pathSeparator
                    + jarOf(Codec.class),
                "-d",
                classes.toString(),
                source.toString());
    assertThat(exit).as(messages.toString(UTF_8)).isEqualTo(ExitCode.OK);
    return new URLClassLoader(
        new URL[] {classes.toUri().toURL()}, KotlinTest.class.getClassLoader());
  }

  @AfterAll
  static void close() throws IOException {
    loader.close();
  }

  private static Path jarOf(Class<?> type) throws Exception {
    return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
  }

  private static Object call(String function, Object... arguments) {
    try {
      Class<?>[] types = Stream.of(arguments).map(Object::getClass).toArray(Class<?>[]::new);
      return loader.loadClass("ModelsKt").getMethod(function, types).invoke(null, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(function, e);
    }
  }

  @SuppressWarnings("unchecked")
  private static Codec<Object> codecOf(Object value) {
    return Codecs.json((Class<Object>) value.getClass());
  }

  private static Value json(String text) {
    return Value.of(text.replace('\'', '"').getBytes(UTF_8));
  }

  @ParameterizedTest
  @ValueSource(strings = {"player", "account", "settings", "wallet", "quest", "wrapped", "wide"})
  void dataClassesReadBack(String sample) {
    Object value = call(sample);
    Codec<Object> codec = codecOf(value);
    assertThat(Value.of(Value.encode(codec, value).bytes()).decode(codec)).isEqualTo(value);
  }

  @ParameterizedTest
  @ValueSource(strings = {"lazyBag", "richHero", "withDefault", "reversedView"})
  void stateThatOnlyADelegateHoldsIsRefused(String sample) {
    Object value = call(sample);
    assertThatThrownBy(() -> Value.encode(codecOf(value), value))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("would not read back");
  }

  @ParameterizedTest
  @ValueSource(strings = {"lazyCaches", "poorHero"})
  void aDelegateThatLosesNothingOrIsExcusedIsNoObstacle(String sample) {
    Object value = call(sample);
    assertThat(Value.encode(codecOf(value), value).bytes()).isNotEmpty();
  }

  @Test
  void ordinaryIdiomsNeedNoAnnotation() {
    Object clan = call("clan");
    String written = clan.toString();
    assertThat(Value.of(Value.encode(codecOf(clan), clan).bytes()).decode(codecOf(clan)))
        .hasToString(written);
  }

  @Test
  void onlyADefaultThatIsAConstantIsKnownToOtherBuilds() {
    Map<String, String> defaults = new HashMap<>();
    ((JsonCodec<?>) codecOf(call("clan")))
        .outline()
        .members()
        .forEach(field -> defaults.put(field.name(), field.missing().constant()));
    assertThat(defaults)
        .containsEntry("tax", "5")
        .containsEntry("gold", "0")
        .containsEntry("size", null)
        .containsEntry("id", null)
        .containsEntry("updated", null);
  }

  @Test
  void aLazyValueThatReadsTheClockIsRefusedAtOnce() {
    assertThatThrownBy(() -> codecOf(call("visit")))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("LocalDate.now", "@delegate:Transient");
  }

  @Test
  void aDelegateThatNoAnnotationCanReachStillReads() {
    Object banker = call("banker");
    assertThat(json("{'name':'ada'}").decode(codecOf(banker)))
        .hasFieldOrPropertyWithValue("name", "ada");
    assertThatThrownBy(() -> Value.encode(codecOf(banker), banker))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("LocalDate.now");
  }

  private static Value stall(String ware, int price) {
    return json("{'ware':{'@type':'%s','price':%d}}".formatted(ware, price));
  }

  @Test
  void aDataObjectKeepsItsStoredConstantsAndLeavesTheProgramsAlone() {
    Object old = stall("Potion", 5).decodeWhole(codecOf(call("stall")));
    assertThat(call("prices")).isEqualTo(List.of(9, 50, 20));
    assertThat(call("priceAt", old)).isEqualTo(5);
    assertThat(call("nameAt", old)).isEqualTo("potion");
  }

  @Test
  void anyOtherObjectIsNeverCopiedAndLosesItsStoredConstantsOnlyIfThatIsMeant() {
    Codec<Object> codec = codecOf(call("stall"));
    assertThat(call("nameAt", stall("Elixir", 50).decodeWhole(codec))).isEqualTo("elixir");
    assertThat(call("priceAt", stall("Scroll", 5).decodeWhole(codec))).isEqualTo(20);
    assertThat(call("nameAt", codec.decode(stall("Elixir", 5).bytes()))).isEqualTo("elixir");
    assertThatThrownBy(() -> stall("Elixir", 5).decodeWhole(codec))
        .isInstanceOf(CodecException.class)
        .hasMessageContainingAll("data object", "@Reinterpreted");
    assertThat(call("prices")).isEqualTo(List.of(9, 50, 20));
  }

  @Test
  void oneWithOnlyValsIsShared() {
    Object account = call("account");
    assertThat(Value.encode(codecOf(account), account).isShared()).isTrue();
    Object settings = call("settings");
    assertThat(Value.encode(codecOf(settings), settings).isShared()).isFalse();
  }

  @Test
  void aMissingFieldTakesItsDefaultAndAMissingRequiredOneIsAnError() {
    Codec<Object> codec = codecOf(call("account"));
    assertThat(json("{'name':'ada','coins':5}").decode(codec))
        .hasToString("Account(name=ada, isBanned=false, level=1, gold=5)");
    assertThatThrownBy(() -> json("{}").decode(codec)).isInstanceOf(CodecException.class);
  }

  @Test
  void namesAreThoseThatRelease030Stored() {
    Object settings = call("settings");
    assertThat(json("{'muted':true,'xpos':3,'tags':['a']}").decode(codecOf(settings)))
        .isEqualTo(settings);
  }

  @Test
  void aCopyIsNotMadeOfWhatHasFieldsThatANewerBuildStored() {
    String item = "{'name':'sword','count':%d,'enchant':9}";
    String player = "{'name':'ada','bag':[%s],'hand':%s,'slots':{},'banned':true,'title':'Dr'}";
    Effect effect =
        Effect.of(
            cells -> {
              cells.at(0).set(call("equipAndWear", cells.at(0).get()));
              return Value.ABSENT;
            },
            List.of(codecOf(call("player"))),
            List.of(json(player.formatted(item.formatted(2), "null"))),
            Clock.SYSTEM);
    assertThat(effect.cause()).isInstanceOf(CodecException.class).hasMessageContaining("[enchant]");
  }

  @Test
  void stateOutsideTheConstructorThatIsNotStoredFailsTheWrite() {
    Object counter = call("counter");
    assertThatThrownBy(() -> Value.encode(codecOf(counter), counter)).hasMessageContaining(".hits");
  }

  @ParameterizedTest
  @ValueSource(strings = {"'Siege','wave':7", "'Raid','wave':7,'left':3"})
  void anObjectWithOtherStoredVarsReadsAsACopyWithThem(String mode) {
    Codec<Object> codec = codecOf(call("arena"));
    Value stored = json("{'mode':{'@type':" + mode + "}}");
    assertThat(Value.encode(codec, stored.decodeWhole(codec)).bytes())
        .asString()
        .isEqualTo(new String(stored.bytes(), StandardCharsets.UTF_8));
    assertThat(call("waves")).isEqualTo(List.of(1, 1, 1));
    assertThat(Value.of(Value.encode(codec, call("arena")).bytes()).decodeWhole(codec))
        .isEqualTo(call("arena"));
  }
}
