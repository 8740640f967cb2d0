/**
 * A shard of five loses a zone with two of its servers. One of the other three is then killed, and
 * started on its own disk. Writes fail until the zone returns. With "control" the shard has six
 * servers, and serves again as soon as that one is back.
 */
public class FiveReplicasWaitForZone {
  public static void main(String[] args) {
    Fleet.run(
        args,
        f -> {
          int[] six = {7510, 7520, 7530, 7540, 7550, 7560};
          f.up(new int[] {7400}, java.util.Arrays.copyOf(six, f.control ? 6 : 5));
          Fleet.Member m = f.member("member");
          f.kill(7510, 7520);
          m.must("put ada 1");
          f.kill(7530);
          f.start(7530);
          String answer = m.retry(20, "put ada 2");
          Fleet.say("a write within 20 s of the restart: " + answer);
          return answer.startsWith("!");
        });
  }
}
