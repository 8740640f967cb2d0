package dev.leasehold.internal.schema;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An added field whose default is the object in a static field. */
class SharedDefaultsTest {
  record Pass(int tier, List<String> claimed) {
    static final Pass NONE = new Pass(0, List.of());
    static final Pass GIFT = new Pass(0, List.of("hat"));
    static final Pass OPEN = new Pass(0, new ArrayList<>());
    static final Pass CONFIGURED = new Pass(Integer.getInteger("tier", 0), List.of());
    static Pass current = NONE;
  }

  record Before(long gold) {}

  record Shared(long gold, Pass pass) {
    Shared {
      pass = pass == null ? Pass.NONE : pass;
    }
  }

  static final class Bean {
    public long gold;
    public Pass pass = Pass.NONE;
  }

  record Gifted(long gold, Pass pass) {
    Gifted {
      pass = pass == null ? Pass.GIFT : pass;
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Shared.class, Bean.class})
  void isUnsetWhileItHoldsThatAndCannotChange(Class<?> build) {
    Builds builds = Builds.of(Before.class, build);
    String stored = builds.rewrite(build, "{'gold':1}");
    assertThat(stored).isEqualTo("{'gold':1,'pass':{'tier':0,'claimed':[]}}");
    assertThat(builds.rewrite(Before.class, stored)).isEqualTo("{'gold':1}");
    assertThatThrownBy(() -> builds.read(Before.class, stored.replace("[]", "['hat']")))
        .hasMessageContaining("pass");
    builds.refuses(Gifted.class, "$.pass");
  }

  record Open(long gold, Pass pass) {
    Open {
      pass = pass == null ? Pass.OPEN : pass;
    }
  }

  record Configured(long gold, Pass pass) {
    Configured {
      pass = pass == null ? Pass.CONFIGURED : pass;
    }
  }

  record Current(long gold, Pass pass) {
    Current {
      pass = pass == null ? Pass.current : pass;
    }
  }

  record Chosen(long gold, Pass pass) {
    Chosen {
      if (pass == null) {
        pass = gold > 0 ? Pass.GIFT : Pass.NONE;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(classes = {Open.class, Configured.class, Current.class, Chosen.class})
  void isNeverUnsetIfThatMayDiffer(Class<?> build) {
    assertThat(Builds.of(Before.class, build).entry.field("$.pass").unset()).isNull();
  }

  record Emotes(Set<String> all) {
    static final Emotes FIRST = new Emotes(Set.of("e", "d", "c", "b", "aa", "Aa", "BB"));
  }

  record Emoting(long gold, Emotes emotes) {
    Emoting {
      emotes = emotes == null ? Emotes.FIRST : emotes;
    }
  }

  @Test
  void isUnsetInTheOrderOfAnyJvm() {
    Builds builds = Builds.of(Before.class, Emoting.class);
    String stored = builds.write(Emoting.class, new Emoting(1, null));
    assertThat(builds.rewrite(Before.class, stored)).isEqualTo("{'gold':1}");
  }
}
