package dev.leasehold.lab.peers;

import dev.leasehold.lab.process.Processes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol.Command;

/**
 * A leaderboard as one sorted set of Valkey's, which cannot be sharded. The primary and a replica
 * have synced each write before it is answered, and writes share their syncs.
 */
public final class ValkeyBoard implements AutoCloseable {
  private static final int CONNECTIONS = 16;
  private static final int TIMEOUT_MILLIS = 60_000;

  private final List<Connection> connections = new ArrayList<>();
  private final Lanes<String[], Object> writes = new Lanes<>();
  private final Connection reader;

  public ValkeyBoard(Processes processes) throws IOException, InterruptedException {
    ValkeyProvider servers = new ValkeyProvider(ValkeyProvider.Synced.PRIMARY_AND_A_REPLICA);
    int port = Integer.parseInt(servers.startServers(processes, 1));
    reader = open(port);
    for (int i = 0; i < CONNECTIONS; i++) {
      Connection writer = open(port);
      writes.add(requests -> writeAll(writer, requests));
    }
  }

  private Connection open(int port) {
    Connection connection = new Connection(new HostAndPort(ValkeyProvider.HOST, port));
    connection.connect();
    connection.setSoTimeout(TIMEOUT_MILLIS);
    connections.add(connection);
    return connection;
  }

  private static List<Object> writeAll(Connection connection, List<String[]> requests) {
    requests.forEach(request -> connection.sendCommand(Command.ZADD, request));
    connection.sendCommand(Command.WAIT, "1", "0");
    List<Object> replies = connection.getMany(requests.size() + 1);
    connection.sendCommand(Command.WAITAOF, "1", "1", "0");
    connection.getOne();
    return replies;
  }

  public CompletableFuture<?> put(String player, long points) {
    return writes.insist(new String[] {"board", Long.toString(points), player});
  }

  /** Returns a player's rank from 0, or null. One thread at a time may ask. */
  public Object rankOf(String player) {
    reader.sendCommand(Command.ZREVRANK, "board", player);
    return reader.getOne();
  }

  @Override
  public void close() {
    writes.close();
    connections.forEach(Connection::close);
  }
}
