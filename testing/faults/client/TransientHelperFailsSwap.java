// A class has an encrypted field and a transient helper, here an ObjectMapper. A compareAndSet of
// what get returned fails, and so does a command that only reads. Release 0.6.0 runs both. With
// "control", the helper is null. It belongs in testing/faults/client.
import com.fasterxml.jackson.core.*;
import com.fasterxml.jackson.databind.*;
import com.fasterxml.jackson.databind.annotation.*;
import dev.leasehold.*;
import java.io.IOException;
import java.util.*;

public class TransientHelperFailsSwap {
  static boolean control;

  public static class Encrypt extends JsonSerializer<String> {
    @Override
    public void serialize(String text, JsonGenerator out, SerializerProvider unused)
        throws IOException {
      out.writeString(UUID.randomUUID() + text);
    }
  }

  public static class Decrypt extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser in, DeserializationContext unused) throws IOException {
      return in.getText().substring(36);
    }
  }

  public static class Account {
    @JsonSerialize(using = Encrypt.class)
    @JsonDeserialize(using = Decrypt.class)
    public String mail = "ada@example.com";

    public long gold = 500;
    final transient ObjectMapper helper = control ? null : new ObjectMapper();
  }

  static boolean works(String key) {
    Command<Account, Void, Long> balance =
        new Command<>("balance", 1, Codecs.none(), Codecs.int64(), (cell, no) -> cell.get().gold);
    try (Leasehold member = Service.join()) {
      Table<Account> accounts = member.table("accounts", Codecs.json(Account.class));
      accounts.put(key, new Account());
      String read = Service.outcome(() -> accounts.apply(key, balance, null));
      String swapped =
          Service.outcome(() -> accounts.compareAndSet(key, accounts.get(key), new Account()));
      System.out.println(key + ": balance " + read + "\n" + key + ": swap " + swapped);
      return read.equals("500") && swapped.equals("true");
    }
  }

  public static class Release {
    public static void main(String[] args) {
      System.exit(works("release") ? 0 : 2);
    }
  }

  public static void main(String[] args) {
    control = args.length > 0;
    Service.check(
        () -> {
          String path = Rig.CP.split(":")[0] + ":" + System.getenv("JARS_0_6_0");
          String quiet = "-Dorg.slf4j.simpleLogger.defaultLogLevel=error";
          ProcessBuilder release =
              new ProcessBuilder("java", quiet, "-cp", path, Release.class.getName());
          if (release.inheritIO().start().waitFor() != 0) throw new Error("0.6.0 failed");
          return !works("head");
        });
  }
}
