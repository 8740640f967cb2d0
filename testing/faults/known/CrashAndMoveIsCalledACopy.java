/**
 * The coordinator dies, and 8 s later so do the member and PostgreSQL. PostgreSQL comes back on its
 * own folder at another address, as a pod does, and the coordinator comes back. No member can
 * start, since the database is taken for a copy of itself. With "control" it is shut down in order.
 */
public class CrashAndMoveIsCalledACopy {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          String listen = "listen_addresses=127.0.0.1,127.0.0.2";
          Fleet.Postgres pg = f.new Postgres(f.dir.resolve("pg"), 0).start(5432, listen);
          f.upOnPostgres(null);
          String url = Fleet.jdbc(5432);
          String other = url.replace("127.0.0.1", "127.0.0.2") + "&sslmode=disable";
          Fleet.Member a = f.member("a", url);
          a.must("put ada 100");
          f.kill(7400);
          Rig.sleep(8000);
          a.process.destroyForcibly().waitFor();
          pg.stop(f.control ? "INT" : "QUIT");
          pg.start(5432, listen);
          f.start(7400);
          Fleet.need(f.ready(60, 7400), "coordinator back");
          ProcessBuilder again = f.agent(null, other);
          again.environment().put("START_S", "20");
          Fleet.Member m = f.launch("again", again);
          boolean refused = !m.admitted();
          Fleet.say(refused ? m.greeting : "ada is " + m.must("get ada"));
          return refused;
        });
  }
}
