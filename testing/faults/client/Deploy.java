import dev.leasehold.*;
import java.util.*;

/** A helper: builds of one class, each in a process of its own, take turns on the key "ada". */
class Deploy implements AutoCloseable {
  /** A build's stored class. */
  interface Build<V> {
    Class<V> type();

    V fresh();

    /** Changes a field that all builds have. */
    V earn(V player);

    Object show(V player);
  }

  private final Map<Class<?>, Service> running = new HashMap<>();

  /** Starts that build if it does not run yet. The call is put, get or earn. */
  String ask(Class<? extends Build<?>> build, String call) throws Exception {
    if (!running.containsKey(build)) running.put(build, new Service(Deploy.class, build.getName()));
    String answer = running.get(build).ask(call);
    System.out.println(build.getSimpleName() + " " + call + ": " + answer);
    return answer;
  }

  static boolean isRefusal(String answer) {
    return answer.contains("CodecException");
  }

  @Override
  public void close() throws InterruptedException {
    for (Service each : running.values()) each.close();
  }

  public static void main(String[] args) throws Exception {
    Build<?> build = (Build<?>) Class.forName(args[0]).getDeclaredConstructor().newInstance();
    Leasehold member = Service.join();
    Service.serve(member, call -> answer(member, build, call));
  }

  private static <V> Object answer(Leasehold member, Build<V> build, String call) {
    Table<V> players = member.table("player", Codecs.json(build.type()));
    if (call.equals("put")) players.put("ada", build.fresh());
    if (call.equals("earn")) players.update("ada", build::earn);
    V player = players.get("ada");
    return player == null ? "absent" : build.show(player);
  }
}
