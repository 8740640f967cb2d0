package dev.leasehold.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.protocol.ToldCoordinator;
import dev.leasehold.internal.protocol.ToldCoordinator.Coordinator;
import dev.leasehold.processes.Ports;
import dev.leasehold.server.config.ClusterFile;
import dev.leasehold.server.gateway.Gateway;
import dev.leasehold.server.process.Server;
import dev.leasehold.store.ClusterMemory;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The database serves one coordinator, and only a successor takes its place. */
@Timeout(180)
class OneCoordinatorTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final String REFUSAL = "This database serves the coordinators at";

  private final Told memory = new Told();

  @Test
  void anEmptyCoordinatorElsewhereGetsNeitherMemberNorGateway(@TempDir Path folder)
      throws Exception {
    PostgresStore store = PostgresStore.at(SERVER.postgres.url());
    try (TestGateways real = new TestGateways(folder, TestServer.RETENTION)) {
      Table<Long> gold = real.start(real.builder().store(store)).table("gold", Codecs.int64());
      gold.put("ada", 1L);

      Address retired = new Address("127.0.0.1", Ports.reserve());
      ClusterFile old = real.cluster.replacing(real.cluster.coordinators().get(0), retired);
      try (Server rival = Server.start(old, retired, folder.resolve("retired"));
          Gateway gateway =
              new Gateway(old, new Address("127.0.0.1", Ports.reserve()), null, store)) {
        rival.ready().join();
        assertThatThrownBy(
                () -> Leasehold.builder().coordinators("" + retired).store(store).start().close())
            .hasMessageContaining(REFUSAL);
        assertThat(gateway.failure().join()).hasMessageContaining(REFUSAL);
      }
      gold.put("ada", 2L);
    }
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "replaced,                          2, 50, d e f, true,  true",
    "emptied,                           2, 60, a b c, false, true",
    "emptied after its clock went back, 2, 40, a b d, false, true",
    "rebuilt elsewhere,                 3, 60, d e f, false, true",
    "rescued by trust-disk,             2, 60, a d e, true,  true",
    "retired hosts,                     2, 60, d e f, false, false",
    "two retired hosts and one other,   2, 60, a d e, false, false",
    "given a mark by an old process,    2, 60, d e f, true,  false",
    "overtaken by retired hosts,        2, 40, a d e, true,  false",
    "from before a rebuild,             1, 40, d e f, true,  false",
  })
  void aRunningProcessAsksWhenItsCoordinatorChanges(
      String how, int generation, long history, String servers, boolean hasMark, boolean served)
      throws Exception {
    Coordinator first = new Coordinator(2, 50, List.of("a", "b", "c"), true);
    memory.coordinator = first;
    try (Session session = admitted()) {
      memory.coordinator =
          new Coordinator(generation, history, List.of(servers.split(" ")), hasMark);
      if (served) {
        call(session);
        assertThat(noted())
            .containsExactly(generation + " " + history + " " + servers.replace(' ', ','));
      } else {
        assertThatThrownBy(() -> call(session)).hasMessageContaining(REFUSAL);
        assertThat(noted()).containsExactly("2 50 a,b,c");
        memory.coordinator = first;
        call(session);
      }
    }
  }

  @Test
  void aRestoreTakesTheFirstCoordinatorThatRemembersAStore() throws Exception {
    memory.coordinator = new Coordinator(2, 50, List.of("a", "b", "c"), true);
    admitted().close();
    SERVER.sql("call leasehold.after_restore()");

    memory.coordinator = new Coordinator(2, 70, List.of("g", "h", "i"), false);
    assertThatThrownBy(this::admitted).hasMessageContaining(REFUSAL);
    memory.coordinator = new Coordinator(2, 60, List.of("d", "e", "f"), true);
    admitted().close();
    memory.coordinator = new Coordinator(2, 70, List.of("g", "h", "i"), true);
    assertThatThrownBy(this::admitted).hasMessageContaining(REFUSAL);
  }

  @Test
  void aCoordinatorThatIsFirstReachedInTheMiddleOfACallGetsNoMark() throws Exception {
    memory.coordinator = new Coordinator(2, 50, List.of("a", "b", "c"), true);
    try (Session session = admitted()) {
      memory.marks.replaceMark(memory.marks.mark(), new byte[0]);
      memory.answersNext = new Coordinator(2, 60, List.of("d", "e", "f"), false);

      // The mark is looked at once the permit has run out.
      assertThatThrownBy(
              () ->
                  TestServer.await(
                      () -> {
                        call(session);
                        return false;
                      }))
          .hasMessageContaining(REFUSAL);
      assertThat(memory.marks.mark()).isEmpty();
    }
  }

  private Session admitted() throws SQLException {
    Database database =
        new Database(
            () -> DriverManager.getConnection(SERVER.postgres.url()), "standby_fsync", false);
    Admission admission = new Admission(database, memory, TestServer.CLUSTER);
    database.guardWith(admission);
    Session session = new Session(database);
    admission.require(session);
    return session;
  }

  private static void call(Session session) throws SQLException {
    session.call(String.class, "describe", (Object) new long[0]);
  }

  private static List<String> noted() throws SQLException {
    return SERVER.sql("select convert_from(receipt, 'UTF8') from leasehold.receipts");
  }

  private static final class Told implements ClusterMemory, ToldCoordinator {
    private final TestMemory marks = new TestMemory();
    volatile Coordinator coordinator;
    volatile Coordinator answersNext;

    @Override
    public Coordinator coordinator() {
      return coordinator;
    }

    @Override
    public byte[] mark() {
      if (answersNext != null) {
        coordinator = answersNext;
      }
      return marks.mark();
    }

    @Override
    public boolean replaceMark(byte[] expected, byte[] next) {
      return marks.replaceMark(expected, next);
    }

    @Override
    public boolean hasOwnedKeys() {
      return false;
    }
  }
}
