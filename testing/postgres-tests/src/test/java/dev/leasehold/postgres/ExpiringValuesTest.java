package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Row;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An analyst does not take the header of a time to live for data. */
@Timeout(180)
class ExpiringValuesTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private static final long IN_2100 = 4102444800000L;

  @ParameterizedTest
  @EnumSource
  void theViewShowsNoHeaderAndNoExpiredKey(Past past) throws Exception {
    past.load(SERVER);
    TestMember member = SERVER.member("member");
    create(member, "living", IN_2100);
    create(member, "expired", System.currentTimeMillis() - 1);
    SERVER.awaitAlterations();

    assertThat(shown()).containsExactly("living 7 7");
  }

  @Test
  void theViewIsReplacedOnceNoReportUsesItAndKeepsItsGrants() throws Exception {
    Past.OPENED_BY_0_7_0.load(SERVER);
    SERVER.sql("grant select on leasehold.entries to pg_monitor");
    try (Connection report = DriverManager.getConnection(SERVER.postgres.url())) {
      report.createStatement().execute("begin; select count(*) from leasehold.entries");
      create(SERVER.member("member"), "expired", 1);
    }

    TestServer.await(() -> shown().isEmpty());
    assertThat(
            SERVER.sql("select has_table_privilege('pg_monitor', 'leasehold.entries', 'select')"))
        .containsExactly("t");
  }

  private static List<String> shown() throws Exception {
    return SERVER.sql(
        "select concat_ws(' ', key, value, encode(bytes, 'escape')) from leasehold.entries"
            + " where key <> 'ada'");
  }

  /** Gives a new key the value 7 until that time. */
  private static void create(TestMember member, String name, long millis) throws Exception {
    byte[] mark = HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e0001");
    byte[] stored = ByteBuffer.allocate(21).put(mark).putLong(millis).put((byte) '7').array();
    member.claim(name, 1).get();
    Row row = new Row(1, 0, new byte[0], stored);
    assertThat(member.commit(new Commit.Write(TestMember.key(name), 1, row, List.of())).get())
        .isTrue();
  }
}
