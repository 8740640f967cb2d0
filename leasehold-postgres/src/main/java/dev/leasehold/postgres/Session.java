package dev.leasehold.postgres;

import dev.leasehold.internal.protocol.Anchor;
import dev.leasehold.internal.protocol.AnchorKeeper.Coordinator;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A connection to the primary, which numbers its calls of the schema's procedures. */
final class Session extends Link {
  /** The code of a refusal that may end by itself, so that a start tries again. */
  static final String MAY_PASS = "08001";

  private static final String WRITES_LOST = "LH001";

  /**
   * The function {@code only_in_4} says so, or a copy that an older release made lacks a procedure.
   */
  private static final Set<String> NOT_ADMITTED = Set.of("LH002", "42883");

  private static final int CALLS_KEPT = 32;

  private final Database database;

  /** Names this session to one server, across its connections. */
  private long lane = ThreadLocalRandom.current().nextLong();

  private String laneServer = "";
  private long calls;
  private long oldestKeptCall = 1;
  private long answeredNanos = System.nanoTime();

  Session(Database database) {
    super(database.connector.forSession());
    this.database = database;
  }

  /** What is done with a session. */
  @FunctionalInterface
  interface Work<T> {
    T run(Session session) throws SQLException;
  }

  /** A procedure's last parameter, the call that gave it, and the calls that it found. */
  record Answer<T>(T value, Anchor.Call call, List<Anchor.Call> found) {}

  /** An argument that is given by its name. These come after all others. */
  record Named(String name, Object value) {}

  /** Makes a call's arguments. What they take from the database must be from this very server. */
  @FunctionalInterface
  interface Arguments {
    @Nullable Object[] at(@Nullable Server server) throws SQLException;
  }

  /** Calls a procedure, and returns its last parameter once that may be passed on. */
  <T> T call(Class<T> type, String procedure, @Nullable Object... arguments) throws SQLException {
    return callWith(type, procedure, server -> arguments);
  }

  /** The same, with arguments that are made again if the call has to go to another server. */
  <T> T callWith(Class<T> type, String procedure, Arguments arguments) throws SQLException {
    Admission admission = database.admission();
    if (admission == null) {
      return accept(callIn(null, Admission.ANY_COORDINATOR, type, procedure, arguments.at(null)));
    }
    Admission.Pass pass = admission.require(this);
    Answer<T> answer;
    try {
      answer =
          callIn(pass.server(), pass.coordinator(), type, procedure, arguments.at(pass.server()));
    } catch (SQLException e) {
      if (!NOT_ADMITTED.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      pass = admission.admit(this, pass);
      answer =
          callIn(pass.server(), pass.coordinator(), type, procedure, arguments.at(pass.server()));
    }
    admission.confirm(pass, answer);
    return accept(answer);
  }

  /**
   * Lets the server work on each statement for longer than usual, unless it is replaced meanwhile.
   * Returns what the caller must run when they have ended.
   */
  Runnable allowLonger(int seconds) throws SQLException {
    Admission admission = Objects.requireNonNull(database.admission());
    Future<?> watch = database.lookout.watch(this, admission.require(this).server(), admission);
    allow(seconds);
    return () -> {
      allow(PATIENCE_SECONDS);
      watch.cancel(false);
    };
  }

  private <T> T accept(Answer<T> answer) {
    answeredNanos = System.nanoTime();
    database.lookout.heard(answeredNanos);
    database.progress.advance(answer.found, answer.call);
    return answer.value;
  }

  /** Makes a call that changes no data, and returns the database's time. */
  long heartbeat() throws SQLException {
    RowAges.Moment sent = database.ages.now();
    String[] words = call(String.class, "heartbeat").split(" ", 2);
    database.ages.saw(words[1], sent);
    return Long.parseLong(words[0]);
  }

  /**
   * Calls a procedure on that server and under that coordinator, or not at all. The call is not
   * recorded, so no other server will be refused for lacking it.
   */
  <T> Answer<T> callIn(
      @Nullable Server server,
      Coordinator coordinator,
      Class<T> type,
      String procedure,
      @Nullable Object... arguments)
      throws SQLException {
    if (server != null && !server.name().equals(laneServer)) {
      // In the former lane, this call's number would hide any earlier call that the server lacks.
      lane = ThreadLocalRandom.current().nextLong();
      laneServer = server.name();
    }
    long number = ++calls;
    List<Anchor.Call> known = database.progress.answered();
    boolean tidies = number - oldestKeptCall >= CALLS_KEPT;
    LongStream head =
        LongStream.of(
            lane,
            number,
            tidies ? oldestKeptCall : 0,
            coordinator.generation(),
            coordinator.history());
    long[] ticket = LongStream.concat(head, LongStream.of(Columns.pairs(known))).toArray();
    UUID lineage = database.lineage();
    String situation = server == null ? null : server.situation();
    @Nullable Object[] all =
        Stream.concat(
                Stream.of(situation, ticket, lineage, database.durableWithout),
                Stream.of(arguments).map(each -> each instanceof Named named ? named.value : each))
            .toArray();
    String sql =
        "CALL leasehold."
            + procedure
            + "(leasehold.only_in_4(?, ?), ?, ?, "
            + Stream.of(arguments)
                .map(each -> each instanceof Named named ? named.name + " => ?, " : "?, ")
                .collect(Collectors.joining())
            + "answer => NULL)";
    try {
      T value = query(type, sql, all);
      oldestKeptCall = tidies ? number : oldestKeptCall;
      return new Answer<>(value, new Anchor.Call(lane, number), known);
    } catch (SQLException e) {
      if (WRITES_LOST.equals(e.getSQLState())) {
        // Members that saw none of the lost writes cannot tell, and would build on what is left.
        query(Boolean.class, "CALL leasehold.halt_3(?, ?, NULL)", ticket, lineage);
      }
      throw e;
    }
  }

  boolean answeredSince(long nanos) {
    return answeredNanos - nanos > 0;
  }
}
