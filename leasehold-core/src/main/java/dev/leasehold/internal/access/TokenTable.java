package dev.leasehold.internal.access;

import dev.leasehold.Codec;
import dev.leasehold.Codecs;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Table;
import dev.leasehold.internal.api.OwnTables;
import dev.leasehold.internal.log.Logs;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Reads and changes a cluster's tokens. They are one key, which every request reads. So members
 * hold read copies of it, a withdrawal counts as soon as it returns, and a wrong secret costs no
 * look-up. A change that is not allowed throws {@link RefusedException}.
 */
public final class TokenTable {
  private static final Logger LOG = Logs.of(TokenTable.class);
  private static final String NAME = "leasehold.tokens";
  private static final String KEY = "all";
  private static final Codec<TokenList> CODEC = Codecs.json(TokenList.class);

  /** A larger value would get no read copies. */
  private static final int MOST_BYTES = 64 << 10;

  /** What an operator must know after a restore or a repair. */
  public static final String AFTER_REPAIR =
      "A restore or a repair can bring withdrawn HTTP tokens back, so no token that it has touched"
          + " works until you check them with `leasehold tokens list` and run `leasehold tokens confirm`.";

  private final Table<TokenList> table;
  private final Confirmation confirmation;
  private final Predicate<Table<?>> upgraded;

  /** Members stop for a repair, so tokens that needed no confirmation go on needing none. */
  private volatile @Nullable TokenList sound;

  /** The same for tokens that need one, and work only because 0.12.0 may still be running. */
  private volatile @Nullable TokenList tolerated;

  public TokenTable(Leasehold member) {
    this(member, OwnTables::isUpgraded);
  }

  /** {@code upgraded} says whether a table's cluster has the level of 0.13. */
  public TokenTable(Leasehold member, Predicate<Table<?>> upgraded) {
    this.upgraded = upgraded;
    table = member.table(NAME, CODEC);
    confirmation = new Confirmation(member, table, KEY);
  }

  /** Gives null if no token has ever been added. */
  public CompletableFuture<@Nullable TokenList> read() {
    return table.async().get(KEY);
  }

  /** Gives whether tokens that have just been read may be used, or wait for {@link #confirm}. */
  public CompletableFuture<Boolean> areUsable(TokenList read) {
    if (read.equals(sound) || (!isUpgraded() && read.equals(tolerated))) {
      return CompletableFuture.completedFuture(true);
    }
    return confirmation
        .isNeeded()
        .thenApply(
            isNeeded -> {
              sound = isNeeded ? null : read;
              if (isNeeded && !isUpgraded()) {
                tolerated = read;
                LOG.warn("Once this upgrade has ended, HTTP will answer 401. {}", AFTER_REPAIR);
                return true;
              }
              return !isNeeded;
            });
  }

  /** Whether no process of 0.12.0 can run any more. HTTP's new refusals wait for that. */
  public boolean isUpgraded() {
    return upgraded.test(table);
  }

  /** Whether there are tokens, and they wait for {@link #confirm}. */
  public boolean areWaiting() {
    return !list().isEmpty() && Confirmation.await(confirmation.isNeeded());
  }

  /** Lets the tokens work again after a restore or a repair, as they are listed now. */
  public void confirm() {
    confirmation.give();
  }

  public List<Token> list() {
    TokenList all = table.get(KEY);
    return all == null ? List.of() : List.copyOf(new TreeMap<>(all.tokens()).values());
  }

  /** Adds a token, and returns its secret. */
  public String add(String name, List<String> rights) {
    List<String> checked = checked(rights);
    String secret = TokenList.newSecret(checked(name));
    Token token = new Token(name, List.of(TokenList.digestOf(secret)), checked);
    // A cluster's first token may come long after a repair.
    if (isUpgraded() && !areWaiting()) {
      confirm();
    }
    changeAll(
        all -> {
          if (all.putIfAbsent(name, token) != null) {
            throw new RefusedException("The token '" + name + "' exists already");
          }
        });
    return secret;
  }

  public void setRights(String name, List<String> rights) {
    List<String> checked = checked(rights);
    change(name, token -> new Token(name, token.digests(), checked));
  }

  /** Gives a token a second secret, and returns that. */
  public String rotate(String name) {
    String secret = TokenList.newSecret(name);
    change(
        name,
        token -> {
          if (token.digests().size() > 1) {
            throw new RefusedException(
                "The token '" + name + "' has two secrets already. Withdraw the old one first");
          }
          List<String> both = List.of(token.digests().get(0), TokenList.digestOf(secret));
          return new Token(name, both, token.rights());
        });
    return secret;
  }

  public void withdrawOldSecret(String name) {
    change(
        name,
        token -> {
          if (token.digests().size() == 1) {
            throw new RefusedException("The token '" + name + "' has only one secret");
          }
          return new Token(name, List.of(token.digests().get(1)), token.rights());
        });
  }

  public void withdraw(String name) {
    change(name, token -> null);
  }

  private void change(String name, UnaryOperator<@Nullable Token> change) {
    checked(name);
    changeAll(
        all -> {
          if (!all.containsKey(name)) {
            throw new RefusedException("There is no token '" + name + "'");
          }
          all.computeIfPresent(name, (unused, token) -> change.apply(token));
        });
  }

  private void changeAll(Consumer<Map<String, Token>> change) {
    table.update(
        KEY,
        present -> {
          Map<String, Token> all = new TreeMap<>(present == null ? Map.of() : present.tokens());
          change.accept(all);
          TokenList changed = new TokenList(Map.copyOf(all));
          if (CODEC.encode(changed).length > MOST_BYTES) {
            throw new RefusedException("All tokens and their rights may take 64 KiB together");
          }
          return changed;
        });
  }

  /** The message leaves the name out, since it may be a secret that was typed in its place. */
  private static String checked(String name) {
    if (!name.matches("[a-z0-9][a-z0-9.-]{0,31}")) {
      throw new IllegalArgumentException(
          "A token's name has 1 to 32 small letters, digits, dots and dashes, and starts with a letter or a digit");
    }
    return name;
  }

  private static List<String> checked(List<String> rights) {
    return rights.stream().map(Token::checkRight).distinct().toList();
  }
}
