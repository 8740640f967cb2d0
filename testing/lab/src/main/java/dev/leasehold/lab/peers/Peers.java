package dev.leasehold.lab.peers;

import dev.leasehold.lab.floor.FloorProvider;
import dev.leasehold.lab.load.Backend;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** The systems that a studio might pick instead of Leasehold, as backends of the lab. */
public final class Peers {
  private Peers() {}

  /**
   * Returns the peer of that name: postgres, postgres-standby, valkey, valkey-replicas, hazelcast
   * or floor.
   */
  public static Backend.Provider provider(String name) {
    return switch (name) {
      case "postgres" -> new PostgresProvider(1);
      case "postgres-standby" -> new PostgresProvider(2);
      case "valkey" -> new ValkeyProvider(ValkeyProvider.Synced.PRIMARY_AND_A_REPLICA);
      case "valkey-replicas" -> new ValkeyProvider(ValkeyProvider.Synced.BOTH_REPLICAS);
      case "hazelcast" -> new HazelcastProvider();
      case "floor" -> new FloorProvider();
      default ->
          throw new IllegalArgumentException(
              "There is no backend '"
                  + name
                  + "'; there are leasehold, postgres, postgres-standby, valkey, valkey-replicas, hazelcast and floor");
    };
  }

  /** Gives a database the peer's tables unless it has them, and returns the URL for its clients. */
  public static String preparePostgres(String url) throws IOException {
    return PostgresProvider.prepare(url);
  }

  /** Returns a script that lies beside these classes. */
  static String script(String name) {
    try (var in = Objects.requireNonNull(Peers.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
