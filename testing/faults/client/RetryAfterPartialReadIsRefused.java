// An old build creates a wallet under a request id, and then reads another in which a new field
// is set. Its retry is refused with an exception that means "nothing has changed", in place of
// the first outcome. With "control", it does not read the other wallet.
import dev.leasehold.*;
import java.time.*;

public class RetryAfterPartialReadIsRefused {
  public record OldWallet(long gold) {}

  public record NewWallet(long gold, long gems) {}

  public static class OldBuild {
    public static void main(String[] args) throws Exception {
      Leasehold member = Service.join();
      Table<OldWallet> wallets = member.table("wallet", Codecs.json(OldWallet.class));
      RequestId id = RequestId.of("sign-up", Instant.now());
      Service.serve(
          member,
          line ->
              line.equals("read")
                  ? wallets.get("ada")
                  : wallets.putIfAbsent("bob", new OldWallet(10), id));
    }
  }

  public static void main(String[] args) {
    Service.check(
        () -> {
          try (Service old = new Service(OldBuild.class);
              Leasehold member = Service.join()) {
            member.table("wallet", Codecs.json(NewWallet.class)).put("ada", new NewWallet(1, 5));
            System.out.println("first try: " + old.ask("create"));
            if (args.length == 0) old.ask("read");
            String retry = old.ask("create");
            System.out.println("retry: " + retry);
            return !retry.equals("true");
          }
        });
  }
}
