package dev.leasehold.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.History;
import dev.leasehold.RequestId;
import dev.leasehold.store.Attachment;
import dev.leasehold.store.Commit;
import dev.leasehold.store.HistoryQuery;
import dev.leasehold.store.HistoryRecord;
import dev.leasehold.store.HistorySetting;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;

/** Settings and records of the table that {@link TestMember} writes. */
final class TestHistory {
  static final HistorySetting ON =
      new HistorySetting("players", 1, 1, Duration.ofDays(36_500).toMillis(), 1);
  static final HistorySetting OFF = new HistorySetting("players", 2, 2, 0, 0);

  private TestHistory() {}

  /** Attaches so many trades with zed. */
  static Commit.Write trading(Commit.Write write, int trades) {
    return write.with(
        new Attachment.Records(
            IntStream.range(0, trades).mapToObj(i -> trade(write.row().version(), i)).toList()));
  }

  static HistoryRecord trade(long version, int index) {
    return new HistoryRecord(
        new History.Id(version, index),
        1500,
        History.Kind.PROCEDURE,
        index == 0
            ? RequestId.of("order-9", Instant.ofEpochMilli(1400))
            : new RequestId("", 3, 0, 1400),
        "trade",
        2,
        History.ArgumentStatus.KEPT,
        "{\"item\": \"sword\"}".getBytes(UTF_8),
        List.of(new HistoryRecord.Partner(TestMember.key("zed"), 5, 3)),
        new byte[] {0, 1});
  }

  static List<HistoryRecord> newest(TestMember member, String name) {
    return member.client().readHistory(new HistoryQuery(TestMember.key(name), null, 100)).records();
  }
}
