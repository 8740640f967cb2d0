package dev.leasehold.server.replication;

import com.alipay.sofa.jraft.core.DefaultJRaftServiceFactory;
import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.storage.RaftMetaStorage;
import com.alipay.sofa.jraft.storage.SnapshotStorage;
import java.util.concurrent.Executor;

/** How JRaft is set up, and how {@link RaftTransport} finds the replica that it serves. */
final class RaftSetup extends NodeOptions {
  /** The slots in each of JRaft's queues. It refuses an entry when one is full. */
  static final int QUEUE_SLOTS = 4096;

  static final int REPEAT_INSTALL_MILLIS = 1000;

  static final int LEADER_SILENCE_MILLIS = 600;

  final Executor raftThread;
  final RaftCalls calls;
  private final CatchUpMargin margin;

  RaftSetup(
      ReplicaSettings settings,
      LogStorage log,
      RaftMetaStorage votes,
      SnapshotStorage snapshots,
      Executor raftThread,
      RaftCalls calls,
      CatchUpMargin margin) {
    this.margin = margin;
    this.raftThread = raftThread;
    this.calls = calls;
    // No initial list of replicas: an empty replica stands for election only once it is given one.
    setSnapshotUri(settings.snapshotFolder().toString());
    setServiceFactory(
        new DefaultJRaftServiceFactory() {
          @Override
          public LogStorage createLogStorage(String uri, RaftOptions options) {
            return log;
          }

          @Override
          public RaftMetaStorage createRaftMetaStorage(String uri, RaftOptions options) {
            return votes;
          }

          @Override
          public SnapshotStorage createSnapshotStorage(NodeOptions options) {
            return snapshots;
          }
        });
    setElectionTimeoutMs(LEADER_SILENCE_MILLIS);
    setSnapshotIntervalSecs(1800);
    setTimerPoolSize(1);
    setRpcProcessorThreadPoolSize(6);
    setRpcDefaultTimeout(3000);
    setRpcInstallSnapshotTimeout(REPEAT_INSTALL_MILLIS);
    getRaftOptions().setDisruptorBufferSize(QUEUE_SLOTS);
    getRaftOptions().setMaxAppendBufferSize(4 << 20);
    getRaftOptions().setMaxBodySize(1 << 20);
    getRaftOptions().setMaxReplicatorInflightMsgs(8);
  }

  /** JRaft asks again after each election timeout for which a new replica has been behind. */
  @Override
  public int getCatchupMargin() {
    return margin.entries();
  }
}
