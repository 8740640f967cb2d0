package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.store.Scan;
import dev.leasehold.store.Store;

/** How a member asks one shard for its part of a {@link Store#scan}. */
public final class ScanMessages {
  static final Message.Reader READER = Messages.declaredIn(ScanMessages.class);

  private ScanMessages() {}

  /** Asks for a page of the keys that this map gives the shard. */
  @Tag(208)
  public record ScanKeys(Scan scan, RangeMap map) implements Message {}

  /** Answers a {@link ScanKeys}. */
  @Tag(209)
  public record KeysScanned(Scan.Page page) implements Message {}
}
