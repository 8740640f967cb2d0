package dev.leasehold.internal.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.Codecs;
import dev.leasehold.History;
import dev.leasehold.History.ArgumentStatus;
import dev.leasehold.Leasehold;
import dev.leasehold.Table;
import dev.leasehold.Transfer;
import dev.leasehold.internal.actor.Clock;
import dev.leasehold.internal.actor.Env;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.runtime.Hooks;
import dev.leasehold.store.Commit;
import dev.leasehold.store.Key;
import dev.leasehold.store.Store;
import dev.leasehold.testkit.EmbeddedCluster;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard has lost a key's writes, and their partners on other shards have kept their parts. */
class ErasureAfterLossTest {
  private static final Key ADA = new Key("accounts", "ada");
  private static final Key LOST = new Key("lost", "ada");
  private static final Transfer<String, String, String, Boolean> SHIP =
      new Transfer<>(
          "ship",
          1,
          Codecs.string(),
          Codecs.bool(),
          (account, shop, address) -> {
            account.set("ordered");
            shop.set("sold");
            return true;
          });

  @Test
  void anErasureTakesTheArgumentsOfLostTransactions() {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      try (Leasehold before = cluster.builder().hooks(new LosingAda(0)).start()) {
        Table<String> accounts = before.table(ADA.table(), Codecs.string());
        accounts.history().keepFor(Duration.ofDays(1));
        for (int i = 0; i < 5; i++) {
          before.transact(SHIP, accounts.key("ada"), accounts.key("shop"), "12 Main Street");
        }
      }
      Table<String> accounts = cluster.member().table(ADA.table(), Codecs.string());
      assertThat(accounts.get("ada")).isNull();
      accounts.erase("ada");
      assertThat(accounts.history().list("shop", null, 100).entries())
          .map(History.Entry::argumentStatus)
          .hasSize(5)
          .containsOnly(ArgumentStatus.ERASED);
    }
  }

  @Test
  void aLostErasureWhoseOwnersClockWasAheadKeepsNoArgument() {
    assertThat(argumentAfterLostErasure(0)).isEqualTo(ArgumentStatus.ERASED);
    assertThat(argumentAfterLostErasure(Duration.ofHours(1).toMillis()))
        .isEqualTo(ArgumentStatus.ERASED);
  }

  /** An open bug of the known issues. It says what should hold, and is expected to fail. */
  @Test
  void aLostErasureWhoseCoordinatorsClockWasAhead() {
    Ledger lost = new Ledger();
    lost.erase(System.currentTimeMillis() + Duration.ofHours(1).toMillis());
    Ledger repaired = new Ledger();
    repaired.erase(System.currentTimeMillis());

    assertThat(repaired.life())
        .as("This now holds, so take it off the known issues: the next life is above the lost one")
        .isLessThan(lost.life());
  }

  private static ArgumentStatus argumentAfterLostErasure(long aheadMillis) {
    try (EmbeddedCluster cluster = EmbeddedCluster.start()) {
      try (Leasehold before = cluster.builder().hooks(new LosingAda(aheadMillis)).start()) {
        Table<String> accounts = before.table(ADA.table(), Codecs.string());
        accounts.history().keepFor(Duration.ofDays(1));
        accounts.erase("ada");
        before.transact(SHIP, accounts.key("ada"), accounts.key("shop"), "12 Main Street");
      }
      Table<String> accounts = cluster.member().table(ADA.table(), Codecs.string());
      accounts.erase("ada");
      return accounts.history().list("shop", null, 1).entries().get(0).argumentStatus();
    }
  }

  /** Stores one key where no other member looks for it. */
  private record LosingAda(long aheadMillis) implements Hooks {
    @Override
    public Env wrap(Env env) {
      Clock ahead =
          new Clock() {
            @Override
            public long nanos() {
              return env.clock().nanos();
            }

            @Override
            public long wallMillis() {
              return env.clock().wallMillis() + aheadMillis;
            }
          };
      return (Env)
          Proxy.newProxyInstance(
              Env.class.getClassLoader(),
              new Class<?>[] {Env.class},
              (proxy, method, arguments) ->
                  method.getName().equals("clock") ? ahead : method.invoke(env, arguments));
    }

    @Override
    public Store wrap(Store store) {
      return (Store)
          Proxy.newProxyInstance(
              Store.class.getClassLoader(),
              new Class<?>[] {Store.class},
              (proxy, method, arguments) -> {
                for (int i = 0; arguments != null && i < arguments.length; i++) {
                  if (ADA.equals(arguments[i])) {
                    arguments[i] = LOST;
                  } else if (arguments[i] instanceof Commit commit) {
                    arguments[i] = astray(commit);
                  }
                }
                return method.invoke(store, arguments);
              });
    }

    private static Commit astray(Commit commit) {
      List<Commit.Write> writes =
          commit.writes().stream()
              .map(
                  write ->
                      new Commit.Write(
                          write.key().equals(ADA) ? LOST : write.key(),
                          write.epoch(),
                          write.row(),
                          write.archive(),
                          write.margins(),
                          write.erases(),
                          write.claims(),
                          write.attachments()))
              .toList();
      return new Commit(commit.member(), commit.sequence(), commit.showOldMillis(), writes);
    }
  }
}
