package dev.leasehold.internal.lease;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.lease.LeaseMessages.RosterNews;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Row;
import dev.leasehold.store.Store;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RosterTest {
  private static final long FIRST_EPOCH = 100;
  private static final long LAST_EPOCH = 199;

  private final Roster roster = new Roster();

  @Test
  void aRowIsOverOnlyIfItsOwnerIsKnownToHaveEndedInThisGeneration() {
    assertThat(roster.isOver(row(Store.Reading.NOBODY, 150))).isFalse();
    tell(1, 5, 0, List.of(1L, 2L, 4L));

    assertThat(roster.isOver(row(3, 150))).isTrue();
    assertThat(roster.isOver(row(Store.Reading.NOBODY, 150))).isTrue();
    assertThat(roster.isOver(row(4, 150))).isFalse();
    assertThat(roster.isOver(row(5, 150))).isFalse();
    assertThat(roster.isOver(row(Store.Reading.UNKNOWN, 150))).isFalse();
    assertThat(roster.isOver(row(Store.Reading.NOBODY, FIRST_EPOCH - 1))).isFalse();
    assertThat(roster.isOver(row(Store.Reading.NOBODY, LAST_EPOCH + 1))).isFalse();
  }

  @Test
  void lateNewsBringsNobodyBack() {
    tell(2, 4, 4, List.of(1L, 3L));
    tell(1, 4, 0, List.of(1L, 2L, 3L));

    assertThat(roster.hasEnded(2)).isTrue();
    assertThat(roster.find(2)).isNull();
    assertThat(roster.find(3)).isEqualTo(member(3));
  }

  @Test
  void addressesThatWereMissedAreAskedForAgain() {
    tell(1, 3, 0, List.of(1L, 2L));
    tell(2, 6, 6, List.of(1L, 3L, 4L, 5L));
    assertThat(roster.known().listedBelow()).isEqualTo(3);

    tell(2, 6, 3, List.of(1L, 3L, 4L, 5L));

    assertThat(roster.known().listedBelow()).isEqualTo(6);
    assertThat(roster.find(5)).isEqualTo(member(5));
  }

  @Test
  void aThousandMembersOfWhichAThirdHaveEndedFitInAKilobyte() {
    Random random = new Random(1);
    List<Long> ids = LongStream.range(1, 1001).filter(id -> random.nextInt(3) > 0).boxed().toList();
    byte[] bytes = Wire.toBytes(out -> Living.put(out, Living.of(1, 1, 2, 1001, ids)));

    Living read = Living.get(new Buffer(bytes));

    assertThat(bytes.length).isLessThan(1000);
    assertThat(LongStream.range(1, 1001).filter(id -> !read.hasEnded(id))).isEqualTo(ids);
  }

  @Test
  void runsThatAreOutOfOrderAreRefused() {
    assertThatThrownBy(() -> Living.get(new Buffer(new byte[] {1, 1, 2, 9, 2, 3, 0})))
        .isInstanceOf(MalformedException.class);
  }

  private void tell(long version, long nextMember, long since, List<Long> ids) {
    Living living = Living.of(version, FIRST_EPOCH, LAST_EPOCH, nextMember, ids);
    List<Member> newcomers =
        ids.stream().filter(id -> id >= since).map(RosterTest::member).toList();
    roster.take(new RosterNews(0, living, since, newcomers, List.of()), 0);
  }

  private static Member member(long id) {
    return new Member(id, new Address("m" + id, 7000));
  }

  private static Store.Reading row(long owner, long epoch) {
    return new Store.Reading(new Row(1, 0, new byte[0], null), 0, 0, owner, epoch);
  }
}
