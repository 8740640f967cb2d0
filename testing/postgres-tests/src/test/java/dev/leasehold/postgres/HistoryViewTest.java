package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestHistory.ON;
import static dev.leasehold.postgres.TestHistory.trading;
import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.History;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A person finds one key, and its writes, in the views. */
@Timeout(180)
class HistoryViewTest {
  @RegisterExtension static final TestServer SERVER = new TestServer(1);

  @Test
  void itShowsEachWriteToAReaderWithNoRightToTheSchema() throws Exception {
    create(SERVER.member("member"), "ada", 2);
    SERVER.sql(
        "create view public.tickets as table leasehold.history; grant select on public.tickets to pg_monitor");

    String asSupport = SERVER.postgres.url() + "&options=-c%20role=pg_monitor";
    assertThat(
            TestServer.run(
                asSupport,
                """
                select concat_ws(' ', table_name, key, version, index, extract(epoch from time)::float, kind, request,
                  procedure, procedure_version, argument ->> 'item', argument_status, partners, partner_versions)
                from tickets order by index
                """))
        .containsExactly(
            "players ada 1 0 1.5 procedure order-9 trade 2 sword kept {players/zed} {5}",
            "players ada 1 1 1.5 procedure trade 2 sword kept {players/zed} {5}");
  }

  @Test
  void itHasAWordForEachKindAndStatus() throws Exception {
    SERVER.member("member");

    assertThat(SERVER.sql("select pg_get_viewdef('leasehold.history')").get(0))
        .contains(words(History.Kind.values()), words(History.ArgumentStatus.values()));
  }

  private static String words(Enum<?>[] values) {
    return Stream.of(values)
        .map(value -> value.name().toLowerCase(Locale.ROOT))
        .collect(Collectors.joining(",", "{", "}"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF8", "LATIN1"})
  void everyNameHasAHistoryOfItsOwnAndIsShownAsInTheEntries(String encoding) throws Exception {
    String database = encoding.toLowerCase(Locale.ROOT);
    SERVER.sql("create database %s template template0 encoding '%s'".formatted(database, encoding));
    TestMember member =
        new TestMember(SERVER.connect(PostgresStore.at(SERVER.postgres.url(database))));
    String longest = "\0" + new String(new Random(1).ints(341, 0x4e00, 0x9fff).toArray(), 0, 341);
    List<String> names = List.of("ada", "é", "\\xc3a9", "Ł", "b\0o", "b\\000o", "'", longest);

    for (String name : names) {
      create(member, name, 1);
      assertThat(TestHistory.newest(member, name)).hasSize(1);
    }

    assertThat(SERVER.sql(database, "select key from leasehold.history"))
        .hasSameSizeAs(names)
        .containsExactlyInAnyOrderElementsOf(
            SERVER.sql(database, "select key from leasehold.entries"));
    assertThat(SERVER.sql(database, "select key from leasehold.history where key = 'é'"))
        .containsExactly("é");
  }

  @ParameterizedTest
  @EnumSource
  void aLookUpByKeyUsesAnIndex(Past past) throws Exception {
    past.load(SERVER);
    create(SERVER.member("member"), "bo", 1);
    SERVER.awaitAlterations();
    SERVER.sql(
        """
        insert into leasehold.rows (key, epoch, version, value)
          select 'players\\377'::bytea || convert_to(letter || n, 'UTF8'), 1, 1, '1'
          from generate_series(1, 3000) n, unnest('{e,é}'::text[]) letter;
        insert into leasehold.records
          select 9, 1, leasehold.now_millis(), 1, 1, 0, 0, 0, 0, leasehold.record_key(leasehold.name_of(key)), null, '', null, ''
          from leasehold.rows;
        analyze
        """);

    String plan = "explain select * from leasehold.%s where table_name = 'players' and key = 'é7'";
    assertThat(String.join("\n", SERVER.sql(plan.formatted("entries")))).contains("rows_by_name");
    assertThat(String.join("\n", SERVER.sql(plan.formatted("history"))))
        .contains("records_pkey", "records_by_name")
        .doesNotContain("Seq Scan on records");
  }

  private static void create(TestMember member, String name, int trades) throws Exception {
    member.client().setHistory(ON);
    member.claim(name, 1).get();
    assertThat(member.commit(trading(write(name, 1, 1, "1"), trades)).get()).isTrue();
  }
}
