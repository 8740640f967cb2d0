import dev.leasehold.*;
import java.time.Duration;

/**
 * The store stalls for a moment, and timers().cancel ends as unknown. The cancel lands, and the
 * timer is gone. But outcomeOf, with the exception's id, says REFUSED, which means that nothing
 * changed. So the caller believes that the payout will still run. The call takes no id, so the
 * retry that the exception prescribes cannot be made either.
 *
 * <p>Promises: R8 and O3. Timers.cancel: "It is a write of the key, with a write's outcomes".
 *
 * <p>Cause: Change.intending sends the cancel as a refused write, to keep it out of the history,
 * and the receipt stores that outcome.
 *
 * <p>The control cancels through a command, under the same stall. With "postgres" the store is
 * PostgreSQL.
 */
public class AppliedCancelIsCalledRefused {
  static final Command<Long, Void, Void> PAYOUT = command("payout", cell -> cell.set(500L));
  static final Command<Long, Void, Void> PROMISE =
      command(
          "promise",
          cell -> {
            cell.set(0L);
            cell.schedule("payout", cell.now().plusSeconds(3600), PAYOUT, null);
          });
  static final Command<Long, Void, Void> WITHDRAW =
      command("withdraw", cell -> cell.cancel("payout"));

  static Command<Long, Void, Void> command(
      String name, java.util.function.Consumer<Cell<Long>> body) {
    return new Command<>(
        name,
        1,
        Codecs.none(),
        Codecs.none(),
        (cell, none) -> {
          body.accept(cell);
          return null;
        });
  }

  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          Leasehold member = desk.member(PAYOUT, PROMISE, WITHDRAW).start();
          Table<Long> gold = member.table("gold", Codecs.int64());
          gold.apply("ada", PROMISE, null);
          gold.prefer("ada");
          Desk.need(
              member.timers().of("gold", "ada", null, 10).items().size() == 1, "the timer waits");

          Leasehold brief = member.withTimeout(Duration.ofMillis(500));
          RequestId id = null;
          desk.signal("STOP", desk.store);
          try {
            if (desk.control) brief.table("gold", Codecs.int64()).apply("ada", WITHDRAW, null);
            else brief.timers().cancel("gold", "ada", "payout");
          } catch (OutcomeUnknownException e) {
            id = e.requestId();
          }
          desk.signal("CONT", desk.store);
          Desk.need(id != null, "the cancel ends as unknown");
          Desk.need(
              Desk.within(10, () -> member.timers().of("gold", "ada", null, 10).items().isEmpty()),
              "the cancel lands");

          RequestOutcome said = member.outcomeOf(id, gold.key("ada"));
          Rig.say("the timer is gone; expected APPLIED, got " + said);
          return said != RequestOutcome.APPLIED;
        });
  }
}
