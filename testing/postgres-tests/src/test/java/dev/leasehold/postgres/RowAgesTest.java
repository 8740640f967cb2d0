package dev.leasehold.postgres;

import static dev.leasehold.postgres.TestMember.write;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.Store;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A read of a row that is surely old need not wait, and any other waits for the whole window. */
@Timeout(180)
class RowAgesTest {
  @RegisterExtension static final TestServer SERVER = new TestServer();

  private static final long WINDOW_NANOS = 50_000_000;

  private final AtomicLong clock = new AtomicLong();
  private final RowAges ages = new RowAges(clock::get);

  @Test
  void onlyARowThatAnOldSnapshotHoldsIsOld() throws Exception {
    TestMember owner = SERVER.member("owner");
    owner.create("ada", "old");
    owner.create("bo", "old");
    try (Session session = SERVER.session();
        Connection slow = DriverManager.getConnection(SERVER.postgres.url())) {
      slow.createStatement().execute("begin; select pg_current_xact_id()");
      owner.create("cy", "written beside a long transaction");
      assertThat(waitNanos(session, "ada")).isEqualTo(WINDOW_NANOS);
      owner.commit(write("bo", 1, 2, "new")).get();

      clock.addAndGet(WINDOW_NANOS - 1);
      assertThat(waitNanos(session, "ada")).isEqualTo(WINDOW_NANOS);
      clock.addAndGet(WINDOW_NANOS / 10);

      assertThat(waitNanos(session, "ada")).isZero();
      assertThat(waitNanos(session, "cy")).isZero();
      assertThat(waitNanos(session, "bo")).isEqualTo(WINDOW_NANOS);
    }
  }

  @Test
  void aSnapshotOfAnotherServerProvesNothing() throws Exception {
    SERVER.member("owner").create("ada", "old");
    ages.saw("elsewhere 4000000000:4000000000:", ages.now());
    clock.addAndGet(2 * WINDOW_NANOS);

    try (Session session = SERVER.session()) {
      assertThat(waitNanos(session, "ada")).isEqualTo(WINDOW_NANOS);
    }
  }

  private long waitNanos(Session session, String name) throws Exception {
    List<Store.Reading> readings = new ArrayList<>();
    Loads.Ask read = Loads.read(TestMember.key(name), readings::add);
    new Loads(ages, () -> TestServer.RETENTION).send(session, List.of(read));
    read.deliver();
    return readings.get(0).waitNanos();
  }
}
