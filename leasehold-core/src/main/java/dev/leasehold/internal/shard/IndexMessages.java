package dev.leasehold.internal.shard;

import dev.leasehold.internal.protocol.RangeMap;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Tag;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.IndexQuery;
import dev.leasehold.store.Store;
import java.util.List;

/** How a member asks a shard or a gateway for its part of a {@link Store#readIndex}. */
public final class IndexMessages {
  private static final int INDEX_READ = 701;
  private static final List<IndexQuery.State> STATES = List.of(IndexQuery.State.values());
  private static final Message.Reader DECLARED = Messages.declaredIn(IndexMessages.class);

  static final Message.Reader READER =
      (tag, in) -> tag == INDEX_READ ? IndexRead.read(in) : DECLARED.read(tag, in);

  private IndexMessages() {}

  /** Asks for a page of the entries of the keys that this map gives the shard. */
  @Tag(700)
  public record ReadIndex(IndexQuery query, RangeMap map) implements Message {}

  /** Answers a {@link ReadIndex}. It writes itself, since it has many small records. */
  @Tag(INDEX_READ)
  public record IndexRead(IndexQuery.Page page) implements Message {
    @Override
    public void write(Buffer out) {
      out.writeByte(page.state().ordinal());
      Wire.putList(
          out,
          page.entries(),
          (to, entry) -> {
            Wire.putBytes(to, entry.bytes());
            Wire.putNumber(to, entry.expiresMillis());
          });
      Wire.putOptionalBytes(out, page.next());
    }

    private static IndexRead read(Buffer in) {
      return new IndexRead(
          new IndexQuery.Page(
              Wire.getEnum(in, STATES),
              Wire.getList(
                  in, from -> new IndexQuery.Entry(Wire.getBytes(from), Wire.getNumber(from))),
              Wire.getOptionalBytes(in)));
    }
  }
}
