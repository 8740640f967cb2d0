package dev.leasehold.server.coordinator;

import dev.leasehold.internal.rpc.GroupId;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.coordinator.RegistryMessages.Registered;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.replication.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lease group's replicated record of each shard's and partition's history and replicas. A group
 * that it lacks has not been seen with a leader since an upgrade or a rebuild, and may hold data.
 */
final class Registry {
  /** The first byte of a log entry that holds registrations. */
  private static final byte MARK = 'R';

  private static final String FILE = "registry";
  private static final String FORMAT = "Leasehold registry";

  private final Map<GroupId, Registration> groups =
      new TreeMap<>(Comparator.comparingInt(GroupId::code));
  private final Consumer<Registration> onChange;

  Registry(Consumer<Registration> onChange) {
    this.onChange = onChange;
  }

  @Nullable Registration of(GroupId group) {
    return groups.get(group);
  }

  Collection<Registration> all() {
    return groups.values();
  }

  static byte[] entry(Collection<Registration> changed) {
    Registered body = new Registered(List.copyOf(changed));
    return Wire.toBytes(out -> body.write(out.writeByte(MARK).writeByte(Blocks.VERSION)));
  }

  /** Applies an entry if it holds registrations, and returns whether it did. */
  boolean apply(byte[] entry) {
    if (entry[0] != MARK) {
      return false;
    }
    Buffer in = new Buffer(entry).skipBytes(1);
    Blocks.checkVersion("a registration", in.readUnsignedByte());
    for (Registration each : Messages.getFields(in, Registered.class).groups()) {
      groups.put(each.group(), each);
      onChange.accept(each);
    }
    return true;
  }

  Role.Snapshot snapshot() {
    if (groups.isEmpty()) {
      return directory -> {};
    }
    byte[] entry = entry(all());
    return directory -> {
      try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
        file.write(new Buffer(Wire.toBytes(out -> Wire.putBytes(out, entry))));
        file.sync();
      }
    };
  }

  void restore(Path directory) throws IOException {
    groups.clear();
    if (Files.exists(directory.resolve(FILE))) {
      try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
        apply(Wire.getBytes(file.require()));
      }
    }
  }
}
