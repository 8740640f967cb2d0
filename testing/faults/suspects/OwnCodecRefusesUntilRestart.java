// ReadInPartStopsOtherKeys with a codec of the application's own. Such a table has no entry, as one
// of
// Protocol Buffers has none, so no `schema --retire` can end the refusals.
public class OwnCodecRefusesUntilRestart {
  public static void main(String[] args) {
    ReadInPartStopsOtherKeys.main(("wrapped " + String.join(" ", args)).split(" "));
  }
}
