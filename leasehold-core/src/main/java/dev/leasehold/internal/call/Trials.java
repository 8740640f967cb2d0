package dev.leasehold.internal.call;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.codec.Schema;
import dev.leasehold.internal.key.OwnedTable;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.peer.TrialMessage;
import dev.leasehold.internal.peer.TrialMessage.Tried;
import dev.leasehold.internal.peer.TrialMessage.TryToRead;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Passes answers to this member's {@link TrialCall}s, and decodes values for those of others. */
public final class Trials {
  private static final int MOST_CHARACTERS = 300;

  final Map<Long, TrialCall> open = new HashMap<>();
  private final Router router;

  /** The askers whose values are being decoded. A class that hangs takes one thread for each. */
  private final Set<Address> served = new HashSet<>();

  Trials(Router router) {
    this.router = router;
  }

  public void receive(Address from, TrialMessage message) {
    if (message instanceof TryToRead question) {
      answer(from, question);
    } else if (message instanceof Tried answer && open.containsKey(answer.number())) {
      open.get(answer.number()).heard(from, answer);
    }
  }

  /** An application's own codec is not tried, since its decoding can count as a read in part. */
  private void answer(Address asker, TryToRead question) {
    Context context = router.context;
    OwnedTable table = router.host.keys.table(question.table());
    if (!(table.isUsable() && table.codec() instanceof Schema<?> codec)) {
      context.env.send(asker, new Tried(question.number(), false, List.of()));
    } else if (served.add(asker)) {
      Runnable decoding =
          () -> {
            List<String> problems =
                question.values().stream().map(value -> problemOf(codec, value)).toList();
            context.env.execute(
                () -> {
                  served.remove(asker);
                  context.env.send(asker, new Tried(question.number(), true, problems));
                });
          };
      context.settings.sideThreads().execute(decoding);
    }
  }

  private static String problemOf(Schema<?> codec, byte[] value) {
    try {
      var unused = codec.read(value, false);
      return "";
    } catch (Throwable thrown) {
      String text = thrown.getMessage() == null ? thrown.toString() : thrown.getMessage();
      return "it throws: " + text.substring(0, Math.min(text.length(), MOST_CHARACTERS));
    }
  }
}
