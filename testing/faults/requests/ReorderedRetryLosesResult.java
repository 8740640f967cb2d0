import dev.leasehold.*;
import java.nio.charset.StandardCharsets;
import java.time.*;
import java.util.*;

/**
 * An application's codec writes a set of 300 names in the order in which it iterates, and works out
 * a transient count as it decodes. A true retry whose set is in another order, as one from another
 * JVM can be, gets UnverifiedRetryException and no result. On 0.10.0 it gets the first result.
 *
 * <p>Promises: P6, and the Javadoc of Codec, "Equal arguments are the same request in whatever
 * order you write their sets and maps". There is no deploy, and the transient field is neither
 * stored nor different.
 *
 * <p>Cause: KeptCall.sorted leaves an own codec's bytes as they are, where 0.10.0's fingerprint had
 * a digest without order. Over 1 KiB no argument is kept, and RetryCheck.byContents distrusts the
 * equal state if any transient field is set (ArgumentState.hidesField).
 *
 * <p>The control's retry has the same order.
 */
public class ReorderedRetryLosesResult {
  public static class Party {
    final Set<String> names;
    final transient int count;

    Party(List<String> names) {
      this.names = new LinkedHashSet<>(names);
      count = names.size();
    }
  }

  public static class PartyCodec implements Codec<Party> {
    public byte[] encode(Party party) {
      return String.join(",", party.names).getBytes(StandardCharsets.UTF_8);
    }

    public Party decode(byte[] bytes) {
      return new Party(List.of(new String(bytes, StandardCharsets.UTF_8).split(",")));
    }
  }

  public static class Service {
    public static void main(String[] args) {
      Command<Long, Party, Long> invite =
          new Command<>(
              "invite",
              1,
              new PartyCodec(),
              Codecs.int64(),
              (guild, party) -> {
                guild.set((guild.get() == null ? 0 : guild.get()) + party.count);
                return guild.get();
              });
      Leasehold member =
          Leasehold.builder().coordinators("127.0.0.1:7400").register(invite).start();
      Table<Long> guilds = member.table("guild", Codecs.int64());
      List<String> names = new ArrayList<>();
      for (int i = 0; i < 300; i++) names.add("player" + i);
      RequestId id = RequestId.of("invite-1", Instant.now());
      System.out.println("first: " + guilds.apply("north", invite, new Party(names), id));
      if (!Boolean.parseBoolean(args[0])) Collections.reverse(names);
      String again = Desk.outcome(() -> guilds.apply("north", invite, new Party(names), id));
      System.out.println("retry: " + again);
      Runtime.getRuntime().halt(again.equals("300") ? 10 : 11);
    }
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          int exit =
              new ProcessBuilder("java", "-cp", Desk.CP, Service.class.getName(), "" + desk.control)
                  .inheritIO()
                  .start()
                  .waitFor();
          Desk.need(exit == 10 || exit == 11, "the service runs");
          return exit == 11;
        });
  }
}
