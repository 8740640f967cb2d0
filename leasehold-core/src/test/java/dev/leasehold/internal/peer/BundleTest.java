package dev.leasehold.internal.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.RequestId;
import dev.leasehold.SlowCall.Phase;
import dev.leasehold.internal.peer.PeerMessage.Forward;
import dev.leasehold.internal.peer.PeerMessage.Response;
import dev.leasehold.internal.peer.PeerMessage.Responses;
import dev.leasehold.internal.protocol.Spent;
import dev.leasehold.internal.value.Value;
import dev.leasehold.internal.wire.Buffer;
import dev.leasehold.internal.wire.Level;
import dev.leasehold.internal.wire.MalformedException;
import dev.leasehold.internal.wire.Message;
import dev.leasehold.internal.wire.Messages;
import dev.leasehold.internal.wire.Wire;
import dev.leasehold.store.Key;
import dev.leasehold.store.Receipt.Outcome;
import dev.leasehold.store.Row;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class BundleTest {
  private final Random random = new Random(1);

  private static byte[] bytes(Message message) {
    return Wire.toBytes(out -> Messages.put(out, message));
  }

  private static List<String> shown(List<? extends Message> messages) {
    return messages.stream().map(each -> HexFormat.of().formatHex(bytes(each))).toList();
  }

  /** Mostly the same few numbers, as in one turn, and now and then any. */
  private long number() {
    return random.nextInt(10) == 0 ? random.nextLong() : 1 + random.nextInt(2);
  }

  private Key key() {
    return new Key("t" + random.nextInt(2), "\u00e9" + random.nextInt(5));
  }

  private Value value() {
    return random.nextBoolean() ? Value.ABSENT : Value.of(new byte[random.nextInt(3)]);
  }

  private RequestId generated() {
    return new RequestId("", number(), number(), number());
  }

  private Ask ask() {
    if (random.nextInt(4) == 0) {
      return random.nextBoolean() ? Ask.Plain.READ : new Ask.Erase(new Stamp(generated(), true, 0));
    }
    Row row = new Row(1, 2, new byte[1], null);
    return new Ask.Run(
        switch (random.nextInt(4)) {
          case 0 -> new Stamp(new RequestId("order", 0, 0, number()), true, number());
          case 1 -> new Stamp(generated(), false, 0, new Stamp.DueTimer("t", 1, 2, false));
          default -> new Stamp(generated(), false, 0);
        },
        new Signature("pay", random.nextInt(2), Signature.Kind.TRANSFER),
        value(),
        Stream.generate(this::key).limit(1 + random.nextInt(3)).toList(),
        random.nextInt(4) == 0 ? List.of(new Loan(key(), 1, 2, row, 3, false)) : List.of(),
        random.nextInt(4) == 0 ? List.of(number()) : List.of(),
        null);
  }

  private PeerMessage message() {
    long call = 100L + random.nextInt(1000);
    return switch (random.nextInt(5)) {
      case 0 -> new PeerMessage.Settled(key(), generated());
      case 1 -> new PeerMessage.LoanEnd(key(), 1, number(), random.nextBoolean(), null);
      case 2 ->
          new Response(
              call,
              new Result.Done(Outcome.REFUSED, value(), null),
              number(),
              random.nextInt(2),
              random.nextInt(2),
              Spent.NONE.plus(Phase.STORE, random.nextInt(2) * 5000L));
      default ->
          new Forward(
              call,
              number(),
              number(),
              number(),
              key(),
              random.nextBoolean(),
              random.nextBoolean(),
              (int) number(),
              (int) number(),
              ask(),
              random.nextBoolean() ? 0 : number(),
              random.nextBoolean() ? Forward.ANY_TIME : number(),
              random.nextBoolean(),
              Stream.generate(this::number).limit(random.nextInt(3)).toList());
    };
  }

  private static List<PeerMessage> runsOfATimer(Key sender, boolean foundAlive) {
    Stamp stamp =
        new Stamp(
            new RequestId("", 1, 2, 3), false, 0, new Stamp.DueTimer("t", 1, 2, false, sender));
    Key key = new Key("bag", "bo");
    Signature deliver = new Signature("deliver", 1, Signature.Kind.COMMAND);
    Value item = Value.of(new byte[1]);
    Cause cause = Cause.calling(deliver, item);
    return Stream.of(
            new Ask.Run(stamp, deliver, item, List.of(key), List.of(), List.of(), null),
            new Ask.Swap(
                stamp, 1, false, Outcome.REFUSED, Value.ABSENT, item, cause, List.of(), foundAlive))
        .<PeerMessage>map(ask -> new Forward(1, 2, 3, 4, key, true, false, 5, 6, ask, 7, 8, false))
        .toList();
  }

  @Test
  void anOlderOwnerIsToldNeitherATimersSenderNorThatAValueWasAlive() {
    List<PeerMessage> whole = runsOfATimer(new Key("bag", "ada"), true);
    List<PeerMessage> older = runsOfATimer(null, false);

    assertThat(shown(whole.stream().map(each -> each.at(Level.V0_12)).toList()))
        .isEqualTo(shown(older))
        .doesNotContainAnyElementsOf(shown(whole));
    assertThat(bytes(new Bundle(whole).at(Level.V0_12))).isEqualTo(bytes(new Bundle(older)));
    assertThat(bytes(new Bundle(whole).at(Level.V0_13))).isEqualTo(bytes(new Bundle(whole)));
  }

  @Test
  void aBundleReadsAsTheMessagesThatWerePutIn() {
    for (int round = 0; round < 300; round++) {
      List<PeerMessage> messages = Stream.generate(this::message).limit(30).toList();

      Bundle read = (Bundle) Messages.get(new Buffer(bytes(new Bundle(messages))), Bundle.READER);

      assertThat(shown(read.messages())).isEqualTo(shown(messages));
    }
  }

  @Test
  void aKeyThatTheBundleHasNotNamedIsRejected() {
    byte[] settledUnderTheFirstKey = {1, 3, 2, 0, 0, 0};
    assertThatThrownBy(() -> Bundle.READER.read(410, new Buffer(settledUnderTheFirstKey)))
        .isInstanceOf(MalformedException.class);
  }

  @Test
  void theAnswersOfASeriesHaveTheFirstOnesTimesAndTheirOwnResults() {
    Spent spent = Spent.NONE.plus(Phase.STORE, 5_000_000);
    Response first = new Response(70, Result.Plain.OK, 9, 3, 2, spent);
    Value reason = Value.of(new byte[] {1, 2});
    Buffer later = new Buffer(0);
    Responses.putLater(later, 2, Outcome.REFUSED, reason, 40);
    Responses.putLater(later, -5, Outcome.APPLIED, Value.ABSENT, 0);
    byte[] sent = bytes(new Responses(first, later.toArray()));

    Responses read = (Responses) Messages.get(new Buffer(sent), PeerMessage.READER);

    Result refused = new Result.Done(Outcome.REFUSED, reason, null);
    Result applied = new Result.Done(Outcome.APPLIED, Value.ABSENT, null);
    assertThat(shown(read.all()))
        .isEqualTo(
            shown(
                List.of(
                    first,
                    new Response(72, refused, 9, 3, 2, spent.forValueOf(40)),
                    new Response(67, applied, 9, 3, 2, spent))));
    byte[] cut = bytes(new Responses(first, new byte[] {2, 0, 1, 9}));
    assertThatThrownBy(() -> Messages.get(new Buffer(cut), PeerMessage.READER))
        .isInstanceOf(MalformedException.class);
  }
}
