package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which releases and lists of standbys pass, for servers that the tests cannot start. */
class StandbyRulesTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          150012 | true  | a                    | a   |               | 15.13
          160008 | true  | a                    | a   |               | 16.9
          170004 | true  | a                    | a   |               | 17.5
          150013 | true  | a                    | a   |               |
          160009 | true  | a                    | a   |               |
          170005 | true  | a                    | a   |               |
          180000 | true  | a                    | a   |               |
          150008 | true  | a                    | a   | minor_release |
          150008 | false | ''                   | a b |               |
          180000 | false | a                    | a   |               | max_wal_senders
          180000 | true  | a                    | a b |               |
          180000 | true  | A                    | a a |               | 1 of 2
          180000 | true  | *                    | a b |               | 1 of 2
          180000 | true  | "*"                  | a b |               | 1 of 2
          180000 | true  | "a, ""b""\"          | a   |               |
          180000 | true  | first 2(a,b)         | a b |               |
          180000 | true  | 2 (a, "b", c)        | a b |               | 2 of 3
          180000 | true  | Any 2 (*)            | a b | standby_names |
          180000 | true  | Any 2 (*)            | a b |               | Name the standby
          180000 | true  | *                    | a   |               | Name the standby
          180000 | true  | "*"                  | a   |               | Name the standby
          180000 | true  | ANY 1 (a, *)         | a   | every_standby | Name the standby
          180000 | true  | *                    | a   | standby_names |
          180000 | true  | *                    | a b | standby_names | 1 of 2
          180000 | true  | ANY 1 (a, b)         | a   |               | 1 of 2
          180000 | true  | ANY 1 (a, b)         | a b | every_standby |
          180000 | true  | *                    | sub |               | 1 of 2
          180000 | true  | ANY 2 (*)            | a sub |             | 2 of 3
          180000 | true  | *                    | sub | every_standby,standby_names |
          180000 | true  | a                    | a sub |             |
          180000 | true  | 2 (a, SUB)           | a sub |             |
          """)
  void aPrimaryIsRefusedWithItsReason(
      int release, boolean sends, String names, String followers, String declared, String reason) {
    Standbys standbys = new Standbys(hosts(List.of()), "standby_fsync," + declared);
    List<Survey.Follower> connected =
        Stream.of(followers.split(" ", -1))
            .map(name -> new Survey.Follower(1, name.equals("sub"), "", name))
            .toList();
    Survey survey = new Survey(false, release, sends, "", connected, List.of(), "server " + names);

    Throwable refusal = catchThrowable(() -> standbys.check(survey, true));

    if (reason == null) {
      assertThat(refusal).isNull();
    } else {
      assertThat(refusal).isInstanceOf(SQLException.class).hasMessageContaining(reason);
    }
  }

  /** A follower or a standby is its name and slot. A standby's name is ? if it is not shown. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ha           | ha/           | ?/          | true
          ha           | ha/ reports/  | ?/          | false
          ha           | ha/ reports/  | ?/ ?/       | true
          ha           | ha/ reports/  | reports/    | false
          ha           | ha/ reports/  | ha/         | true
          ha           | ha/           | cascade/    | false
          ha           | ha/a reports/ | ?/a         | true
          ha           | ha/a reports/ | ?/          | false
          ha           | ha/a          | ?/b         | false
          2 (a, b)     | a/ b/ c/      | ?/ ?/       | false
          2 (a, b)     | a/ b/ c/      | a/ b/       | true
          ANY 1 (a, b) | a/ b/         | a/          | false
          """)
  void onlyTheSynchronousStandbyAnswersForItsFsync(
      String names, String followers, String listed, boolean starts) {
    List<Survey.Follower> connected = new ArrayList<>();
    for (String each : followers.split(" ", -1)) {
      String[] parts = each.split("/", -1);
      connected.add(new Survey.Follower(connected.size(), false, parts[1], parts[0]));
    }
    List<Standby> answers = new ArrayList<>();
    for (String each : listed.split(" ", -1)) {
      String[] parts = each.split("/", -1);
      String name = parts[0].equals("?") ? null : parts[0];
      answers.add(new Standby("server" + answers.size(), 1, parts[1], name, true));
    }
    Survey survey = new Survey(false, 180000, true, "", connected, List.of(), "server " + names);

    Throwable refusal =
        catchThrowable(() -> new Standbys(hosts(answers), "every_standby").check(survey, true));

    assertThat(refusal == null).isEqualTo(starts);
  }

  @ParameterizedTest
  @CsvSource({"first, 2, true", "first, 1, false", "another, 2, false"})
  void aNamesakeIsExcusedOnlyIfTheStandbyHasLeftItsFormerConnection(
      String server, int receiver, boolean passes) throws Exception {
    List<Standby> answers = new ArrayList<>(List.of(new Standby("first", 1, "", null, true)));
    Standbys standbys = new Standbys(hosts(answers), "");
    Survey.Follower former = new Survey.Follower(1, false, "", "ha");
    standbys.check(
        new Survey(false, 180000, true, "", List.of(former), List.of(), "server ha"), true);

    answers.set(0, new Standby(server, receiver, "", null, true));
    List<Survey.Follower> both = List.of(former, new Survey.Follower(2, false, "", "ha"));
    Survey survey = new Survey(false, 180000, true, "", both, List.of(), "server ha");

    assertThat(catchThrowable(() -> standbys.checkSenders(survey)) == null).isEqualTo(passes);
  }

  private static Database.Connector hosts(List<Standby> standbys) {
    return new Database.Connector() {
      @Override
      public Connection connect() throws SQLException {
        throw new SQLException("not asked");
      }

      @Override
      public Standbys.Found standbys() {
        return new Standbys.Found(standbys, List.of());
      }
    };
  }
}
