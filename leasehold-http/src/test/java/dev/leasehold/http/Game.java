package dev.leasehold.http;

import com.fasterxml.jackson.annotation.JsonIgnore;
import dev.leasehold.Codecs;
import dev.leasehold.Command;
import dev.leasehold.Leasehold;
import dev.leasehold.RefusedException;
import dev.leasehold.Retired;
import dev.leasehold.Table;
import dev.leasehold.Transaction;
import dev.leasehold.Transfer;
import dev.leasehold.testkit.EmbeddedCluster;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;

/** A cluster with one member that serves HTTP. More can join. */
final class Game implements AutoCloseable {
  record Item(String kind, long serial, String rune) {}

  record Player(long gold, int level, List<Item> items) {
    Player {
      if (level < 0) {
        throw new IllegalArgumentException("level must not be negative");
      }
    }
  }

  enum Rank {
    PAGE,
    KNIGHT
  }

  sealed interface Prize {}

  record Coins(long amount) implements Prize {}

  record Chest(List<Prize> contents) implements Prize {}

  /** Has a field of each sort. */
  @Retired("former")
  static final class Hoard {
    public Long boxed;
    public long[] longs;
    public Map<String, Long> byName;
    public BigDecimal price;
    public double ratio;
    public Prize prize;
    public Rank rank;
    public Instant seen;
    public UUID id;
    public byte[] blob;
    public Set<String> tags;
    public Item best;
    public Object anything;
    @JsonIgnore public String cached;
  }

  static final Command<Player, Long, Long> SPEND =
      new Command<>(
          "spend",
          1,
          Codecs.int64(),
          Codecs.int64(),
          (cell, gold) -> {
            Player player = cell.get();
            if (gold < 0) {
              throw new IllegalStateException("cannot refund " + player);
            } else if (player.gold < gold) {
              throw new RefusedException("NO_GOLD", "not enough gold");
            }
            cell.set(new Player(player.gold - gold, player.level, player.items));
            return cell.get().gold;
          });

  static final Transfer<Long, Long, Long, Void> PAY =
      new Transfer<>(
          "pay",
          1,
          Codecs.int64(),
          Codecs.none(),
          (from, to, amount) -> {
            from.set(from.get() - amount);
            to.set(to.get() + amount);
            return null;
          });

  static final Transaction<Void, Long> SUM =
      new Transaction<>(
          "sum",
          1,
          Codecs.none(),
          Codecs.int64(),
          (cells, unused) -> {
            long sum = 0;
            for (int i = 0; i < cells.size(); i++) {
              sum += cells.<Long>at(i).get();
            }
            return sum;
          });

  static final String[] ALL_RIGHTS =
      ("read:player write:player history:player read:gold write:gold history:gold read:hoard"
              + " write:hoard read:note write:note read:blob write:blob run:spend:player"
              + " run:pay:gold,gold run:sum:gold")
          .split(" ");

  final EmbeddedCluster cluster = EmbeddedCluster.start();
  final Leasehold member = join();
  final Table<Player> players = member.table("player", Codecs.json(Player.class));
  final Table<Long> gold = member.table("gold", Codecs.int64());
  final Table<Long> gems = member.table("gems", Codecs.int64());
  final Table<Hoard> hoards = member.table("hoard", Codecs.json(Hoard.class));
  final Table<String> notes = member.table("note", Codecs.string());
  final Table<byte[]> blobs = member.table("blob", Codecs.bytes());
  final HttpTokens tokens = new HttpTokens(member);
  final String secret = tokens.add("admin", ALL_RIGHTS);

  private final List<LeaseholdHttp> servers = new ArrayList<>();
  final Client admin = serve(member, LeaseholdHttp.Builder::start);

  Leasehold join() {
    Leasehold joined = cluster.member(builder -> builder.register(SPEND, PAY, SUM));
    joined.table("player", Codecs.json(Player.class));
    joined.table("gold", Codecs.int64());
    return joined;
  }

  /** Starts a server, and returns a client of it that has all rights. */
  Client serve(Leasehold served, Function<LeaseholdHttp.Builder, LeaseholdHttp> starting) {
    LeaseholdHttp server = starting.apply(LeaseholdHttp.builder(served, "127.0.0.1:0"));
    servers.add(server);
    return new Client(server.port(), secret);
  }

  /** Returns a client of the first server, with a new token. */
  Client client(String name, String... rights) {
    return new Client(admin.port(), tokens.add(name, rights));
  }

  @Override
  public void close() {
    servers.forEach(LeaseholdHttp::close);
    cluster.close();
  }
}
