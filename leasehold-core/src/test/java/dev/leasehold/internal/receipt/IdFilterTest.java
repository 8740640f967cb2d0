package dev.leasehold.internal.receipt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdFilterTest {
  private static final int IDS = 4 * IdFilter.GENERATION_IDS;

  private final IdFilter filter = new IdFilter();

  IdFilterTest() {
    for (int i = 0; i < IDS; i++) {
      filter.add(IdFilter.hash(id(1, i)), id(1, i).issuedAtMillis());
      filter.age(i);
    }
  }

  /** Ids are issued 100 to the millisecond, and not quite in order. */
  private static RequestId id(int member, int sequence) {
    return new RequestId("", member, sequence, 1_800_000_000_000L + sequence / 100 - sequence % 7);
  }

  private boolean mayHave(RequestId id) {
    return filter.hasForgottenFrom(id.issuedAtMillis())
        || filter.mayHave(IdFilter.hash(id), 0, id.issuedAtMillis());
  }

  @Test
  void itNeverDeniesAnIdThatItWasGiven() {
    assertThat(IntStream.range(0, IDS).filter(i -> !mayHave(id(1, i)))).isEmpty();
  }

  @Test
  void itDeniesNearlyAllOtherIdsOfItsLastGenerations() {
    int recent = IdFilter.GENERATION_IDS * 5 / 4;
    assertThat(IntStream.range(IDS - recent, IDS).filter(i -> mayHave(id(2, i))).count())
        .isLessThan(recent / 5000);
  }
}
