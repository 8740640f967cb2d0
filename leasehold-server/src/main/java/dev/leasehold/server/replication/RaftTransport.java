package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.ReplicatorGroup;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.alipay.sofa.jraft.rpc.InvokeContext;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Makes JRaft call its peers through {@link RaftCalls}. JRaft finds it as a service. */
@SPI(priority = 1)
public final class RaftTransport implements RaftRpcFactory {
  @Override
  public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
    return new Client();
  }

  @Override
  public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
    throw new UnsupportedOperationException("RaftLink takes a replica's calls");
  }

  @Override
  public void registerProtobufSerializer(String className, Object... args) {}

  /** Connects on demand. JRaft is told that every peer is connected, so it never waits for one. */
  private static final class Client implements RpcClient {
    private @Nullable RaftSetup options;

    @Override
    public boolean init(RpcOptions nodeOptions) {
      options = (RaftSetup) nodeOptions;
      return true;
    }

    @Override
    public void invokeAsync(
        Endpoint peer, Object request, InvokeContext context, InvokeCallback done, long timeoutMs) {
      RaftSetup replica = Objects.requireNonNull(options);
      replica.raftThread.execute(
          () ->
              replica.calls.call(
                  Peers.address(peer), (com.google.protobuf.Message) request, done, timeoutMs));
    }

    @Override
    public Object invokeSync(Endpoint peer, Object request, InvokeContext context, long timeoutMs) {
      throw new UnsupportedOperationException("JRaft waits only for a peer that is not connected");
    }

    @Override
    public boolean checkConnection(Endpoint peer) {
      return true;
    }

    @Override
    public boolean checkConnection(Endpoint peer, boolean createIfAbsent) {
      return true;
    }

    @Override
    public void closeConnection(Endpoint peer) {}

    @Override
    public void registerConnectEventListener(ReplicatorGroup replicators) {}

    @Override
    public void shutdown() {}
  }
}
