package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first process shuts out those of earlier releases, and goes on from what they left. */
@Timeout(180)
class UpgradeTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  private final TestMemory memory = new TestMemory();

  @ParameterizedTest
  @EnumSource(names = "NOTHING", mode = EnumSource.Mode.EXCLUDE)
  void theDataIsKeptAndNoOldProcedureIsLeft(Past past) throws Exception {
    SERVER.member("new").client().store().close();
    List<String> present = routines();
    SERVER.dropSchema();
    past.load(SERVER);

    assertThat(open().read("ada").get()).isEqualTo("sword");
    assertThat(routines()).isEqualTo(present);
    assertThat(SERVER.sql("select format from leasehold.store")).containsExactly("3");
  }

  @Test
  void whatAnAdministratorHasAddedBelongsToTheOwnerOfTheRows() throws Exception {
    Past.FORMAT_3.load(SERVER);
    SERVER.sql("create role heir");
    SERVER.sql("alter table leasehold.rows owner to heir");

    open();

    assertThat(
            SERVER.sql(
                "select distinct proowner::regrole::text from pg_proc"
                    + " where pronamespace = 'leasehold'::regnamespace"))
        .containsExactly("heir");
  }

  /** Under an older snapshot, a process would add the columns that another has just added. */
  @Test
  void theTablesAreAlteredAtReadCommittedWhateverTheDefault() throws Exception {
    SERVER.member("first").client().store().close();
    SERVER.sql(
        """
        create or replace function leasehold.alter_rows() returns boolean language plpgsql as $$
        begin
          assert current_setting('transaction_isolation') = 'read committed';
          return true;
        end $$""");

    TestMember next =
        SERVER.member("next&options=-c%20default_transaction_isolation=repeatable%5C%20read");

    assertThat(next.read("ada").get()).isNull();
  }

  @Test
  void anotherClustersDatabaseIsLeftAsItIs() throws Exception {
    Past.OPENED_BY_0_7_2.load(SERVER);
    List<String> before = routines();
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());

    assertThatThrownBy(() -> store.open("other", TestServer.RETENTION, Runnable::run))
        .hasMessageContaining("belongs to cluster other");
    assertThat(routines()).isEqualTo(before);
  }

  @Test
  void aDatabaseThatLacksTheCallOfTheLastMarkIsRefusedAndTheMarkStays() throws Exception {
    Past.OPENED_BY_0_7_2.load(SERVER);
    byte[] mark = mark(1);

    assertThatThrownBy(this::open).hasMessageContaining("a copy, an old backup");
    assertThat(memory.mark()).isEqualTo(mark);
    assertThat(memory.view().anchor().isNone()).isTrue();
  }

  @Test
  void oneThatHasItIsAnchoredAndNoOldProcessCanUseTheMarkAgain() throws Exception {
    Past.OPENED_BY_0_7_2.load(SERVER);
    mark(0);

    assertThat(open().read("ada").get()).isEqualTo("sword");
    assertThat(memory.mark()).asString(StandardCharsets.US_ASCII).startsWith("postgres-2 ");
  }

  /** Without a mark an old member does not join again, and an old gateway takes any database. */
  @Test
  void aCoordinatorThatNoOldReleaseHasUsedGetsThatMarkToo() {
    open();

    assertThat(memory.mark()).asString(StandardCharsets.US_ASCII).startsWith("postgres-2 ");
  }

  /** Leaves a mark as 0.7.2 did, of a call so far after the last that the database has. */
  private byte[] mark(int ahead) throws SQLException {
    String words =
        "select concat_ws(' ', 'postgres-1', lineage, name, 1, lane, call + %s)"
            + " from leasehold.store, leasehold.last_server, leasehold.calls order by call desc";
    byte[] mark = SERVER.sql(words.formatted(ahead)).get(0).getBytes(StandardCharsets.US_ASCII);
    memory.replaceMark(new byte[0], mark);
    return mark;
  }

  private TestMember open() {
    return new TestMember(SERVER.connect(memory.of(PostgresStore.at(SERVER.postgres.url()))));
  }

  /** Leaves out the two that only a table of format 1 needs. */
  private static List<String> routines() throws SQLException {
    return SERVER.sql(
        "select oid::regprocedure::text from pg_proc where pronamespace = 'leasehold'::regnamespace"
            + " and proname not in ('era', 'finish_upgrade') order by 1");
  }
}
