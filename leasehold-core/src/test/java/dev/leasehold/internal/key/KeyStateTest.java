package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.lease.Lease;
import dev.leasehold.internal.member.Context;
import dev.leasehold.internal.member.Observer;
import dev.leasehold.internal.member.TestEnv;
import dev.leasehold.internal.protocol.Member;
import dev.leasehold.internal.receipt.Ledger;
import dev.leasehold.internal.value.Value;
import dev.leasehold.store.Key;
import dev.leasehold.store.Row;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tries every step from every state. A step that is not listed for a state must be refused. */
class KeyStateTest {
  private static final Member SELF = new Member(1, new Address("self", 1));

  private final Context context = new TestEnv().newContext();
  private final OwnedKeys keys = new OwnedKeys(context.counters, Observer.NONE);
  private final Agenda agenda = new Agenda(context, keys);
  private final Map<String, Consumer<KeyState>> steps = new LinkedHashMap<>();

  KeyStateTest() {
    steps.put("acquire", KeyState::acquire);
    steps.put("grant", state -> state.claim(7, true));
    steps.put("outbid", KeyState::outbid);
    steps.put("load", this::load);
    steps.put("reserve", state -> state.reserve(2, 1, 2));
    steps.put("unreserve", state -> state.endReservation(1));
    steps.put("lend", state -> state.lend(new KeyState.Lent(1, SELF.address(), 1)));
    steps.put("return", state -> state.endLoan(false, 1));
    steps.put("compute", KeyState::compute);
    steps.put("open", KeyState::openBatch);
    steps.put("send", KeyState::sendBatch);
    steps.put("land", KeyState::batchLanded);
    steps.put("bequeath", state -> state.bequeath(SELF, Reason.TRAFFIC));
    steps.put("rest", agenda::rest);
    steps.put("drop", agenda::drop);
  }

  private void load(KeyState state) {
    keys.load(state, new Row(1, 0, Ledger.blank(0), new byte[1]), true);
    state.claimed(true);
  }

  private KeyState after(String path) {
    KeyState state =
        agenda.begin(new Key("t", "k"), keys.table("t"), new Entry(new Lease(SELF)), new Taking());
    Arrays.stream(path.split(" ")).forEach(step -> steps.get(step).accept(state));
    return state;
  }

  @ParameterizedTest
  @CsvSource({
    "acquire,                     acquire grant bequeath drop",
    "grant,                       outbid load bequeath drop",
    "grant outbid,                acquire grant bequeath drop",
    "grant load,                  reserve lend compute open bequeath rest drop",
    "grant load reserve,          unreserve open bequeath drop",
    "grant load lend,             return bequeath drop",
    "grant load lend return,      reserve lend compute open bequeath rest drop",
    "grant load compute,          open bequeath drop",
    "grant load open,             reserve compute open send bequeath drop",
    "grant load open send,        reserve compute open land bequeath drop",
    "grant load open send open,   reserve compute open land bequeath drop",
    "grant load open send land,   reserve lend compute open bequeath rest drop",
    "grant load bequeath,         reserve lend compute open bequeath drop",
    "grant load drop,             ''",
  })
  void onlyTheListedStepsAreAllowed(String path, String allowed) {
    List<String> taken = new ArrayList<>();
    steps.forEach(
        (name, step) -> {
          KeyState state = after(path);
          try {
            step.accept(state);
            taken.add(name);
          } catch (IllegalStateException refused) {
            assertThat(refused).hasMessageStartingWith("Broken invariant");
          }
        });

    assertThat(String.join(" ", taken)).isEqualTo(allowed);
  }

  @Test
  void aLentKeyThatShowsItsValueBreaksAnInvariant() {
    KeyState state = after("grant load lend");
    state.entry.publish(Value.ABSENT);

    assertThatIllegalStateException()
        .isThrownBy(() -> state.bequeath(SELF, Reason.TRAFFIC))
        .withMessageContaining("only its holder shows a key");
  }
}
