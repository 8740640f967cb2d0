package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.store.Commit;
import dev.leasehold.store.Row;
import dev.leasehold.store.Scan;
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

/** Neither an analyst nor an old process takes the header of a time to live for data. */
@Timeout(180)
class ExpiringValuesTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private static final long IN_2100 = 4102444800000L;
  private static final String KEY = "array['players\\377%s'::bytea]";

  /** A read, a claim and a scan, as processes of 0.4.0 to 0.7.0 make them. */
  private static final List<String> OLD_CALLS =
      List.of(
          "call leasehold.load_2('{5,1,0}', null, '', 999, 0, 0, null, "
              + KEY
              + ", '{0}', '{null}', '{f}', null)",
          "call leasehold.load_2('{5,2,0}', null, '', 999, 0, 0, null, "
              + KEY
              + ", '{1}', '{null}', '{t}', null)",
          "call leasehold.scan('{5,3,0}', null, '', 'players\\377%s', 'q', 1, 999, true, null)");

  private static final String OLD_QUICK_READ =
      "select get_byte(leasehold.read_old(lineage, 0, 0, leasehold.server() || ' ' || '%s', 999, "
          + KEY
          + "), 8) from leasehold.store";

  @ParameterizedTest
  @EnumSource(names = {"NOTHING", "MIGRATED_BY_0_4_0", "FORMAT_2", "OPENED_BY_0_4_1"})
  void anOldProcessIsShownNoHeaderWhereNoReleaseBeforeKnewOne(Past past) throws Exception {
    past.load(SERVER);
    TestMember member = SERVER.member("member");
    member.create("plain", "7");
    byte[] stored = create(member, "session", IN_2100);

    for (String call : OLD_CALLS) {
      assertThat(SERVER.sql(call.formatted("plain")).get(0)).endsWith("37");
      assertThatThrownBy(() -> SERVER.sql(call.formatted("session")))
          .hasMessageContaining("time to live");
    }
    TestServer.await(() -> isReadQuickly("plain"));
    assertThat(isReadQuickly("session")).isFalse();
    assertThat(member.claim("session", 2).get().row().value()).isEqualTo(stored);
    assertThat(member.client().read(TestMember.key("session")).row().value()).isEqualTo(stored);
    Scan.Page page = member.scan(new Scan("players", "session", null, 9, true)).get();
    assertThat(page.items().get(0).row().value()).isEqualTo(stored);
  }

  @ParameterizedTest
  @EnumSource(names = {"OPENED_BY_0_6_0", "OPENED_BY_0_7_0"})
  void aReleaseThatKnowsHeadersGoesOnReadingThem(Past past) throws Exception {
    past.load(SERVER);
    byte[] stored = create(SERVER.member("member"), "session", IN_2100);

    for (String call : OLD_CALLS) {
      assertThat(SERVER.sql(call.formatted("session")).get(0))
          .endsWith(HexFormat.of().formatHex(stored));
    }
    TestServer.await(() -> isReadQuickly("session"));
  }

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

  private static boolean isReadQuickly(String name) throws Exception {
    String snapshot = SERVER.sql("select pg_current_snapshot()").get(0);
    return SERVER.sql(OLD_QUICK_READ.formatted(snapshot, name)).contains("1");
  }

  /** Gives a new key the value 7 until that time, and returns what is stored. */
  private static byte[] create(TestMember member, String name, long millis) throws Exception {
    byte[] mark = HexFormat.of().parseHex("ffc0a7e25d19b4f6c38e0001");
    byte[] stored = ByteBuffer.allocate(21).put(mark).putLong(millis).put((byte) '7').array();
    member.claim(name, 1).get();
    Row row = new Row(1, 0, new byte[0], stored);
    assertThat(member.commit(new Commit.Write(TestMember.key(name), 1, row, List.of())).get())
        .isTrue();
    return stored;
  }
}
