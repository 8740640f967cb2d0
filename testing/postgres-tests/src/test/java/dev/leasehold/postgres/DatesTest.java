package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.RequestId;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class DatesTest {
  private static final long NOW = 1_800_000_000_000L;

  @Test
  void noIdIsLostAndTheTextStaysShortHoweverManyAreAdded() {
    Random random = new Random(1);
    List<RequestId> ids = new ArrayList<>(List.of(id(0, Long.MAX_VALUE)));
    for (int i = 0; i < 300; i++) {
      long member = random.nextBoolean() ? 0 : random.nextLong();
      ids.add(id(member, NOW + (random.nextLong() >>> random.nextInt(4, 60))));
    }

    Dates dates = Dates.NONE;
    for (int i = 0; i < ids.size(); i++) {
      dates = Dates.parse(dates.withRetriesOf(ids.get(i)).toText());
      assertThat(ids.subList(0, i + 1)).allMatch(dates::hasRetriesOf);
      assertThat(dates.toText().length()).isLessThan(400);
    }
  }

  @Test
  void aMembersWrongClockIncludesNoIdOfAnotherMemberOrOfACaller() {
    Dates dates = Dates.NONE;
    for (int minute = 0; minute < 55; minute++) {
      dates = dates.withRetriesOf(id(7, NOW + minute * 60_000L));
      dates = dates.withRetriesOf(id(8, NOW + minute * 60_000L));
    }

    assertThat(dates.has(id(7, NOW))).isTrue();
    assertThat(List.of(id(9, NOW), id(0, NOW))).noneMatch(dates::has);
  }

  private static RequestId id(long member, long millis) {
    return new RequestId(member == 0 ? "order" : "", member, member == 0 ? 0 : 1, millis);
  }
}
