package dev.leasehold.internal.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codec;
import dev.leasehold.CodecException;
import dev.leasehold.Codecs;
import java.lang.module.Configuration;
import java.lang.module.ModuleFinder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Where a module hides a class's fields from the check, its equals is not taken on trust. */
class ClosedModuleTest {
  private static final String ACCOUNT =
      """
      package game;
      public class %1$s %2$s {
        public String id = "ada";
        private int strikes;
        public %1$s() {}
        public %1$s(int strikes) { this.strikes = strikes; }
        @Override public boolean equals(Object other) { return other instanceof %1$s; }
        @Override public int hashCode() { return 0; }
      }
      """;

  @SuppressWarnings("unchecked")
  private static Value encode(ClassLoader loader, String name, int strikes) throws Exception {
    Class<Object> type = (Class<Object>) loader.loadClass("game." + name);
    Codec<Object> codec = Codecs.json(type);
    return Value.encode(codec, type.getConstructor(int.class).newInstance(strikes));
  }

  @Test
  void aClassWhoseFieldsAreClosedIsRefusedUnlessItsSerialFormShowsThem(@TempDir Path folder)
      throws Exception {
    Path module =
        Files.writeString(folder.resolve("module-info.java"), "module game { exports game; }");
    Path plain = Files.writeString(folder.resolve("Plain.java"), ACCOUNT.formatted("Plain", ""));
    Path serial =
        Files.writeString(
            folder.resolve("Serial.java"),
            ACCOUNT.formatted("Serial", "implements java.io.Serializable"));
    Path classes = folder.resolve("classes");
    assertThat(
            ToolProvider.getSystemJavaCompiler()
                .run(
                    null,
                    null,
                    null,
                    "-proc:none",
                    "-d",
                    "" + classes,
                    "" + module,
                    "" + plain,
                    "" + serial))
        .isZero();
    Configuration game =
        ModuleLayer.boot()
            .configuration()
            .resolve(ModuleFinder.of(classes), ModuleFinder.of(), Set.of("game"));
    ClassLoader loader =
        ModuleLayer.boot()
            .defineModulesWithOneLoader(game, getClass().getClassLoader())
            .findLoader("game");

    assertThatThrownBy(() -> encode(loader, "Plain", 3))
        .isInstanceOf(CodecException.class)
        .hasMessageContaining("Open the class's package");
    assertThatThrownBy(() -> encode(loader, "Serial", 3)).isInstanceOf(CodecException.class);
    assertThat(encode(loader, "Serial", 0).bytes()).isNotEmpty();
  }
}
