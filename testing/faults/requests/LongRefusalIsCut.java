import dev.leasehold.*;

/**
 * A function refuses with a reason of 2,001 characters, such as a list in JSON for the game's
 * client. The caller gets the first 2,000, with no sign of the cut. A character that the cut splits
 * becomes "?".
 *
 * <p>Promise: O1. RefusedException: "the caller gets one with the same message". No document and
 * nothing in Limits names this limit.
 *
 * <p>Cause: RefusalText.of. The control's reason has 2,000 characters.
 */
public class LongRefusalIsCut {
  public static void main(String[] args) {
    Desk.run(
        args,
        desk -> {
          String reason = "x".repeat(desk.control ? 1998 : 1999) + "\uD83D\uDDE1";
          try {
            desk.member()
                .start()
                .table("gold", Codecs.int64())
                .update(
                    "ada",
                    gold -> {
                      throw new RefusedException(reason);
                    });
          } catch (RefusedException e) {
            Rig.say(
                "expected the "
                    + reason.length()
                    + " characters thrown; got "
                    + e.getMessage().length()
                    + (e.getMessage().endsWith("?") ? ", ending in ?" : ""));
            return !e.getMessage().equals(reason);
          }
          throw new IllegalStateException("no refusal");
        });
  }
}
