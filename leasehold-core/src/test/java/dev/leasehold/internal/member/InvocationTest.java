package dev.leasehold.internal.member;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class InvocationTest {
  @Test
  void aMessageShowsOnlyAnIdWhoseReceiptIsKept() {
    RequestId callers = RequestId.of("order", Instant.EPOCH);
    RequestId librarys = new RequestId("", 3, 4, 0);
    assertThat(textOf(callers)).contains(callers.toString());
    assertThat(textOf(librarys)).doesNotContain(librarys.toString()).contains("buy", "gold/ada");
  }

  private static String textOf(RequestId id) {
    return new Invocation("buy", List.of(new Key("gold", "ada")), Value.ABSENT, id).toString();
  }
}
