package dev.leasehold.internal.peer;

import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.List;

/**
 * The small messages that one turn has for one member. It means the same as those messages in their
 * order, and so has no rules of its own. Only the cost differs: each key, procedure and clock
 * reading is written and read once.
 */
public record Bundle(List<PeerMessage> messages) implements Message {
  private static final int TAG = 410;

  public static final Message.Reader READER = (tag, in) -> tag == TAG ? get(in) : null;

  private static Bundle get(Buffer in) {
    int count = Wire.getCount(in);
    List<PeerMessage> messages = new ArrayList<>(Math.min(count, 1024));
    BundleForm form = new BundleForm();
    for (int i = 0; i < count; i++) {
      messages.add(form.get(in));
    }
    return new Bundle(messages);
  }

  /**
   * Returns the size of the values that a message carries, or -1 if it is of a kind that travels
   * alone.
   */
  public static long carriedBytes(PeerMessage message) {
    if (message instanceof PeerMessage.Response response) {
      Result result = response.result();
      return result instanceof Result.Done done
          ? done.result().size()
          : result instanceof Result.Found found
              ? found.value().size()
              : result instanceof Result.Plain ? 0 : -1;
    } else if (message instanceof PeerMessage.Forward forward) {
      return carriedBytes(forward.ask());
    } else if (message instanceof PeerMessage.LoanEnd end) {
      return end.committed() == null ? 0 : bytesOf(end.committed());
    }
    return message instanceof PeerMessage.Settled ? 0 : -1;
  }

  private static long carriedBytes(Ask ask) {
    if (ask instanceof Ask.Run run) {
      long bytes = (long) run.argument().size() + run.stamp().callBytes();
      for (int i = 0; i < run.loans().size(); i++) {
        bytes += bytesOf(run.loans().get(i).row());
      }
      return bytes;
    } else if (ask instanceof Ask.Swap swap && swap.intents().isEmpty()) {
      return (long) swap.value().size() + swap.result().size() + swap.stamp().callBytes();
    }
    return ask instanceof Ask.Plain ? 0 : -1;
  }

  private static long bytesOf(Row row) {
    return (long) row.ledger().length + (row.value() == null ? 0 : row.value().length);
  }

  @Override
  public Message at(Level level) {
    if (level.has(Level.V0_13)) {
      return this;
    }
    return new Bundle(
        messages.stream()
            .map(each -> each instanceof PeerMessage.Forward forward ? forward.at(level) : each)
            .toList());
  }

  @Override
  public int tag() {
    return TAG;
  }

  @Override
  public void write(Buffer out) {
    Wire.putNumber(out, messages.size());
    BundleForm form = new BundleForm();
    for (int i = 0; i < messages.size(); i++) {
      form.put(out, messages.get(i));
    }
  }

  /** The writes of the next one may have to follow these. */
  @Override
  public boolean mayBeOvertaken() {
    return false;
  }
}
