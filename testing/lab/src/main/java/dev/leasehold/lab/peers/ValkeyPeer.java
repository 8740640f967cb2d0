package dev.leasehold.lab.peers;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.leasehold.lab.history.State;
import dev.leasehold.lab.load.Value;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Connection;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.Protocol.Command;

/**
 * A client that shards keys over Valkey primaries. Writes are Lua scripts, pipelined on connections
 * of their own, since waiting for replicas blocks a connection.
 */
final class ValkeyPeer extends Peer {
  private static final int WRITE_CONNECTIONS = 2;
  private static final int TIMEOUT_MILLIS = 10_000;

  private record Request(Command command, byte[]... arguments) {}

  private final List<Connection> connections = new ArrayList<>();
  private final List<Lanes<byte[], @Nullable Value>> reads = new ArrayList<>();
  private final List<Lanes<Request, byte[]>> writes = new ArrayList<>();
  private final byte[] script;
  private final boolean primarySyncs;

  ValkeyPeer(int firstPort, int shards, ValkeyProvider.Synced synced) {
    primarySyncs = synced == ValkeyProvider.Synced.PRIMARY_AND_A_REPLICA;
    byte[] digest = {};
    for (int shard = 0; shard < shards; shard++) {
      Connection reader = open(firstPort + shard);
      reader.sendCommand(Command.SCRIPT, "LOAD", Peers.script("write.lua"));
      digest = reader.getBinaryBulkReply();
      reads.add(new Lanes<>());
      reads.get(shard).add(keys -> readAll(reader, keys));
      writes.add(new Lanes<>());
      for (int i = 0; i < WRITE_CONNECTIONS; i++) {
        Connection writer = open(firstPort + shard);
        writes.get(shard).add(requests -> writeAll(writer, requests));
      }
    }
    script = digest;
  }

  private Connection open(int port) {
    var connection = new Connection(new HostAndPort(ValkeyProvider.HOST, port));
    connection.connect();
    connection.setSoTimeout(TIMEOUT_MILLIS);
    connections.add(connection);
    return connection;
  }

  private static List<@Nullable Value> readAll(Connection connection, List<byte[]> keys) {
    connection.sendCommand(Command.MGET, keys.toArray(byte[][]::new));
    List<@Nullable Value> values = new ArrayList<>(keys.size());
    for (byte[] bytes : connection.getBinaryMultiBulkReply()) {
      values.add(bytes == null ? null : Value.BINARY.decode(bytes));
    }
    return values;
  }

  private List<byte[]> writeAll(Connection connection, List<Request> requests) throws IOException {
    requests.forEach(request -> connection.sendCommand(request.command, request.arguments));
    String replicas = primarySyncs ? "1" : "2";
    // WAITAOF alone is slow to hear of the replicas' syncs, and pipelined behind WAIT it can hang.
    connection.sendCommand(Command.WAIT, replicas, "0");
    List<Object> replies = connection.getMany(requests.size() + 1);
    connection.sendCommand(Command.WAITAOF, primarySyncs ? "1" : "0", replicas, "0");
    connection.getOne();
    for (Object reply : replies) {
      if (reply instanceof Exception e) {
        throw new IOException(e);
      }
    }
    return replies.subList(0, requests.size()).stream().map(byte[].class::cast).toList();
  }

  @Override
  public CompletableFuture<Void> load(int key, Value value) {
    var set = new Request(Command.SET, text(key), Value.BINARY.encode(value));
    return writes.get(shard(key)).submit(set).thenAccept(ok -> {});
  }

  @Override
  public CompletableFuture<@Nullable Value> read(int key) {
    return reads.get(shard(key)).submit(text(key));
  }

  @Override
  CompletableFuture<byte[]> update(Update update) {
    return writes.get(shard(update.key())).submit(request(update));
  }

  @Override
  CompletableFuture<byte[]> finish(Update update) {
    return writes.get(shard(update.key())).insist(request(update));
  }

  private Request request(Update update) {
    byte[] key = text(update.key());
    byte[] tag = ByteBuffer.allocate(Long.BYTES).putLong(State.tag(update.id())).array();
    byte[] receipt = text(update.withReceipt() ? update.key() + ":" + update.id() : "");
    byte[] change = text(update.change());
    return update.isTransfer()
        ? new Request(
            Command.EVALSHA,
            script,
            text(2),
            key,
            text(update.toKey()),
            tag,
            receipt,
            change,
            text(-update.change()))
        : new Request(Command.EVALSHA, script, text(1), key, tag, receipt, change);
  }

  @Override
  boolean together(int key, int otherKey) {
    return shard(key) == shard(otherKey);
  }

  private int shard(int key) {
    return Math.floorMod(State.tag(key), reads.size());
  }

  private static byte[] text(Object value) {
    return value.toString().getBytes(US_ASCII);
  }

  @Override
  public void close() {
    reads.forEach(Lanes::close);
    writes.forEach(Lanes::close);
    connections.forEach(Connection::close);
  }
}
