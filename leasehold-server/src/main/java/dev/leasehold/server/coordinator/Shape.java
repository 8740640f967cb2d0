package dev.leasehold.server.coordinator;

import dev.leasehold.internal.protocol.Layout;
import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.protocol.Tier;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.server.disk.Blocks;
import dev.leasehold.server.replication.Role;
import dev.leasehold.server.reshape.PeerGroups;
import dev.leasehold.server.reshape.Plan;
import dev.leasehold.server.reshape.Reshaper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The lease group's replicated record of the cluster's shape: a {@link Plan} for each tier. */
final class Shape {
  /**
   * The first byte of a log entry that holds a plan. That of a {@link LeaseEntry} is its version.
   */
  private static final byte MARK = 'P';

  private static final String FILE = "shape";
  private static final String FORMAT = "Leasehold cluster shape";

  /** What the cluster file says. */
  final Layout listed;

  private final Consumer<RangeMap> partitionsChanged;
  private final Map<Tier, Plan> plans = new EnumMap<>(Tier.class);
  private Layout layout;

  Shape(Layout listed, Consumer<RangeMap> partitionsChanged) {
    this.listed = listed;
    this.partitionsChanged = partitionsChanged;
    this.layout = listed;
  }

  Plan plan(Tier tier) {
    Plan plan = plans.get(tier);
    return plan != null
        ? plan
        : plans.computeIfAbsent(tier, unused -> Plan.founding(listed.map(tier)));
  }

  /** Returns what members are told. */
  Layout layout() {
    return layout;
  }

  private boolean hasChanged(Tier tier) {
    return plan(tier).map().version() > 0 || !plan(tier).isDone();
  }

  static byte[] entry(Tier tier, Plan plan) {
    return Wire.toBytes(
        out ->
            Plan.put(
                out.writeByte(MARK).writeByte(Blocks.VERSION).writeByte(tier.ordinal()), plan));
  }

  /** Applies an entry if it holds a plan, and returns whether it did. */
  boolean apply(byte[] entry) {
    if (entry[0] != MARK) {
      return false;
    }
    Buffer in = new Buffer(entry).skipBytes(1);
    Blocks.checkVersion("a plan", in.readUnsignedByte());
    Tier tier = Tier.get(in);
    Plan plan = Plan.get(in);
    plans.put(tier, plan);
    layout =
        layout.with(
            tier, PeerGroups.withListedAddresses(plan.map(), Reshaper.addressesIn(listed, tier)));
    if (tier == Tier.PARTITIONS) {
      partitionsChanged.accept(plan.map());
    }
    return true;
  }

  /** Adds a file to the leases' snapshot, unless the shape has never changed. */
  Role.Snapshot addTo(Role.Snapshot snapshot) {
    List<byte[]> entries =
        Stream.of(Tier.values())
            .filter(this::hasChanged)
            .map(tier -> entry(tier, plan(tier)))
            .toList();
    return directory -> {
      snapshot.writeTo(directory);
      if (!entries.isEmpty()) {
        try (Blocks file = Blocks.append(directory.resolve(FILE), FORMAT)) {
          file.write(new Buffer(Wire.toBytes(out -> Wire.putList(out, entries, Wire::putBytes))));
          file.sync();
        }
      }
    };
  }

  void restore(Path directory) throws IOException {
    if (Files.exists(directory.resolve(FILE))) {
      try (Blocks file = Blocks.read(directory.resolve(FILE), FORMAT)) {
        Wire.getList(file.require(), Wire::getBytes).forEach(this::apply);
      }
    }
  }
}
