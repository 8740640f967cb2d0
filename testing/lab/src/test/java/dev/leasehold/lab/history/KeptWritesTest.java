package dev.leasehold.lab.history;

import static dev.leasehold.lab.history.Recorder.NO_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.lab.history.Violation.Kind;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeptWritesTest {
  private static final State LOADED = State.initial(0);
  private static final KeptWrite HEARD = write(LOADED, 1);
  private static final KeptWrite UNHEARD = write(HEARD.after(), 2);

  @TempDir Path folder;

  private static KeptWrite write(State before, long operation) {
    return new KeptWrite(before, before.after(operation, 5), operation, NO_KEY);
  }

  @BeforeEach
  void recordCalls() {
    var recorder = new Recorder(folder, "member");
    long now = System.nanoTime();
    recorder.applied(recorder.invoke(1, 0, NO_KEY, 5, now), now + 1, HEARD.after(), null);
    recorder.invoke(2, 0, NO_KEY, 5, now + 2);
    recorder.notApplied(recorder.invoke(3, 0, NO_KEY, 5, now + 3));
    recorder.finalRead(0, now + 4, now + 5, UNHEARD.after());
  }

  private List<Kind> violations(KeptWrite... history) {
    return KeptWrites.check(folder, 1, key -> List.of(history)).examples().stream()
        .map(Violation::kind)
        .toList();
  }

  @Test
  void aWholeHistoryPasses() {
    assertThat(violations(HEARD, UNHEARD)).isEmpty();
  }

  @Test
  void aMissingWriteIsFound() {
    assertThat(violations(HEARD)).containsExactly(Kind.LOST_WRITE);
    assertThat(violations(UNHEARD)).containsExactly(Kind.LOST_WRITE);
    assertThat(violations(new KeptWrite(LOADED, UNHEARD.after(), 2, NO_KEY)))
        .containsExactly(Kind.IMPOSSIBLE_VALUE);
  }

  @Test
  void aWriteTooManyIsFound() {
    assertThat(violations(HEARD, write(HEARD.after(), 1))).containsExactly(Kind.APPLIED_TWICE);
    assertThat(violations(HEARD, write(HEARD.after(), 3))).containsExactly(Kind.APPLIED_AFTER_NO);
  }

  @Test
  void anotherOrderArgumentOrPartnerIsFound() {
    KeptWrite early = write(LOADED, 2);
    assertThat(violations(early, write(early.after(), 1))).containsExactly(Kind.FORKED_KEY);
    assertThat(violations(new KeptWrite(LOADED, HEARD.after(), 9, NO_KEY), UNHEARD))
        .containsExactly(Kind.FORKED_KEY);
    assertThat(violations(new KeptWrite(LOADED, HEARD.after(), 1, 7), UNHEARD))
        .containsExactly(Kind.FORKED_KEY);
  }
}
