package dev.leasehold.server.process;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.server.replication.ServerFacts.CommitMark;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Where a {@link ServerMemory} keeps what must outlast a restart. One thread calls. */
public interface MemoryDisk {
  List<CommitMark> readMarks() throws IOException;

  void writeMarks(List<CommitMark> marks) throws IOException;

  @Nullable RangeMap readShardMap() throws IOException;

  void writeShardMap(RangeMap map) throws IOException;
}
