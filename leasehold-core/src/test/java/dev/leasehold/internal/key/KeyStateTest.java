package dev.leasehold.internal.key;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import dev.leasehold.internal.actor.Address;
import dev.leasehold.internal.inspect.Departure.Reason;
import dev.leasehold.internal.lease.ClusterLevel;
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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tries every step from every state. A step that is not listed for a state must be refused. */
class KeyStateTest {
  private static final Member SELF = new Member(1, new Address("self", 1));

  /** A path of steps, and the steps that are allowed after it. */
  private static final String TABLE =
      """
      acquire,                        acquire grant standIn bequeath drop
      grant,                          outbid load bequeath drop
      grant outbid,                   acquire grant standIn bequeath drop
      grant load,                     reserve lend compute share open bequeath rest drop
      grant load reserve,             unreserve open bequeath drop
      grant load reserve unreserve,   reserve lend compute share open bequeath drop
      grant load lend,                return bequeath drop
      grant load lend return,         reserve lend compute share open bequeath rest drop
      grant load compute,             computed open bequeath drop
      grant load compute computed,    reserve lend compute share open bequeath rest drop
      grant load share,               unshare bequeath drop
      grant load share unshare,       reserve lend compute share open bequeath rest drop
      grant load open,                reserve compute open send bequeath drop
      grant load open send,           reserve compute open land bequeath drop
      grant load open send open,      reserve compute open land bequeath drop
      grant load open send land,      reserve lend compute share open bequeath rest drop
      grant load bequeath,            reserve lend compute share open bequeath drop
      grant load rest wake,           reserve lend compute share open bequeath rest drop
      grant load drop,                computed
      standIn,                        outbid load bequeath drop
      standIn outbid,                 acquire grant standIn bequeath drop
      standIn outbid grant load,      reserve lend compute share open bequeath rest drop
      standIn load,                   reserve compute open bequeath drop
      standIn load open send land,    reserve compute open bequeath drop
      """;

  private static final Row ROW = new Row(1, 0, Ledger.blank(0), new byte[1]);

  private final Set<Enum<?>> made = new HashSet<>();
  private final Context context =
      new TestEnv()
          .newContext(
              new Observer() {
                @Override
                public void transition(Enum<?> transition) {
                  made.add(transition);
                }
              });
  private final OwnedKeys keys = new OwnedKeys(context.counters, Observer.NONE);
  private final Agenda agenda = new Agenda(context, keys);
  private final Map<String, Consumer<KeyState>> steps = new LinkedHashMap<>();

  KeyStateTest() {
    steps.put("acquire", KeyState::acquire);
    steps.put("grant", state -> state.granted(7));
    steps.put("standIn", state -> state.standIn(6));
    steps.put("outbid", KeyState::outbid);
    steps.put("load", this::load);
    steps.put("reserve", state -> state.reserve(2, 1, 1, 2));
    steps.put("unreserve", state -> state.endReservation(1));
    steps.put(
        "lend", state -> state.lend(new KeyState.Lent(1, new Member(1, SELF.address()), 1, 0)));
    steps.put("return", state -> state.endLoan(false, 1));
    steps.put("compute", KeyState::compute);
    // The side thread's code may end after its key has gone.
    steps.put("computed", KeyState::endComputing);
    steps.put("share", KeyState::share);
    steps.put("unshare", KeyState::endSharing);
    steps.put("open", state -> state.openBatch(new Batch()));
    steps.put("send", KeyState::sendBatch);
    steps.put("land", KeyState::batchLanded);
    steps.put("bequeath", state -> state.bequeath(SELF, Reason.TRAFFIC));
    steps.put("rest", agenda::rest);
    steps.put("drop", agenda::drop);
  }

  private void load(KeyState state) {
    keys.load(state, ROW);
    state.loaded();
  }

  private KeyState after(String path) {
    KeyState state =
        agenda.begin(
            new Key("t", "k"),
            keys.table("t"),
            new Entry(new Lease(SELF, new ClusterLevel(), () -> {})),
            new Taking());
    for (String step : List.of(path.split(" "))) {
      if (step.equals("wake")) {
        state = agenda.open(state.key, state.table, state.entry);
      } else {
        steps.get(step).accept(state);
      }
    }
    return state;
  }

  @ParameterizedTest
  @CsvSource(textBlock = TABLE)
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
  void theListedPathsMakeEveryTransition() {
    TABLE.lines().forEach(line -> after(line.substring(0, line.indexOf(','))));

    assertThat(made).containsExactlyInAnyOrder(Transition.values());
  }

  @Test
  void aPurgedKeyIsAtNoLowerVersion() {
    KeyState state = after("grant");
    keys.load(state, new Row(9, 0, Ledger.blank(0), null));
    state.loaded();

    assertThat(state.isAt(9)).isTrue();
    assertThat(state.isAt(2)).isFalse();
  }

  @Test
  void aMemberThatStandsInShowsNothingThatItCommits() {
    KeyState state = after("standIn load open send");
    state.entry.showBriefly(context.env.clock());
    assertThat(state.entry.hidden()).isTrue();

    state.batchLanded();
    keys.publish(state, 2, Value.ABSENT);
    assertThat(state.entry.hidden()).isTrue();
  }

  @Test
  void aStandInThatShowsItsValueBreaksAnInvariant() {
    KeyState state = after("standIn load open");
    state.entry.showUntil(Value.ABSENT, 1, 1);

    assertThatIllegalStateException()
        .isThrownBy(state::sendBatch)
        .withMessageContaining("only a granted key is shown");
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
