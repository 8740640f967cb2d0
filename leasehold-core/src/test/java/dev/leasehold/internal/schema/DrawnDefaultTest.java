package dev.leasehold.internal.schema;

import static dev.leasehold.internal.schema.KnownValueIssuesTest.NOW_HOLDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Open bugs of the known issues. Each says what should hold, and is expected to fail. */
class DrawnDefaultTest {
  enum Land {
    EAST,
    WEST,
    NORTH
  }

  /** Its default differs between processes, for each of which a class loader stands. */
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  public static class Settler {
    public int land = List.copyOf(Set.of(Land.EAST, Land.WEST, Land.NORTH)).indexOf(Land.EAST);
  }

  /** That setting leaves the class to Jackson. */
  public static final class Squatter extends Settler {
    @JsonSetter(nulls = Nulls.SKIP)
    public int tents;
  }

  @Test
  void aDefaultOfAClassThatJacksonWrites() throws Exception {
    assertThat(readByTheLastOf(Squatter.class, 1, 1)).isEqualTo(1);

    assertThatThrownBy(
            () -> readByTheLastOf(Squatter.class, 1, 2), NOW_HOLDS + "the same build is admitted")
        .hasMessageContaining("A build leaves out $.land");
  }

  @Test
  void aDefaultThatWasEmptyInTheFirstProcess() throws Exception {
    assertThat(readByTheLastOf(Settler.class, 1, 2)).isEqualTo(1);

    assertThatThrownBy(
            () -> readByTheLastOf(Settler.class, 0, 2), NOW_HOLDS + "the same build is admitted")
        .hasMessageContaining("A build leaves out $.land");
  }

  /** Starts a process for each default, and returns what the last makes of a missing field. */
  private static int readByTheLastOf(Class<?> type, int... defaults) throws Exception {
    Builds builds = new Builds();
    int land = -1;
    for (int drawn : defaults) {
      Class<?> build = buildThatDraws(type, drawn);
      land = landOf(builds.read(build, "{}"));
    }
    return land;
  }

  private static Class<?> buildThatDraws(Class<?> type, int land)
      throws ReflectiveOperationException {
    Class<?> build;
    do {
      build = newProcess().loadClass(type.getName());
    } while (landOf(build.getConstructor().newInstance()) != land);
    return build;
  }

  private static int landOf(Object settler) throws ReflectiveOperationException {
    return settler.getClass().getField("land").getInt(settler);
  }

  private static URLClassLoader newProcess() {
    URL[] tests = {Settler.class.getProtectionDomain().getCodeSource().getLocation()};
    return new URLClassLoader(tests, Settler.class.getClassLoader()) {
      @Override
      protected synchronized Class<?> loadClass(String name, boolean resolve)
          throws ClassNotFoundException {
        if (!name.startsWith(DrawnDefaultTest.class.getName())) {
          return super.loadClass(name, resolve);
        }
        Class<?> known = findLoadedClass(name);
        return known != null ? known : findClass(name);
      }
    };
  }
}
