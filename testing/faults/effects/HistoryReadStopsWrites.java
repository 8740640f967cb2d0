/**
 * A build with a new field is deployed, and rolled back by the steps of docs/schemas.md, with
 * `schema --retire`. All works. Then support lists a player's history through the game, with the
 * loop that opens docs/history.md. From then on that instance refuses every put and update of every
 * player, though no value has the field. With the argument `changes`, a consumer of the table's
 * changes that is behind, or new, does the same. The control lists a player who never had the
 * field.
 *
 * <p>Promise (docs/schemas.md): "To have no call of the old build fail, give the field up first";
 * the refusals end "when the field is retired"; history's calls only "read the store".
 *
 * <p>Cause: PastState.value and FeedItems.ChangeItem.value decode by TableCalls.decode, as a get
 * does, so old bytes with the retired field count as a new read in part (OutdatedTypes.read). Only
 * a later retirement clears that (TableSchema.learnRetired). Old results from receipts are excused
 * by EntryWatch.excuseIfRetired; history and changes never call it.
 */
public class HistoryReadStopsWrites {
  public static void main(String[] args) {
    Estate.run(
        args,
        e -> {
          var old = Famous.deployAndRollBack(e);
          if (e.args.contains("changes") && !e.control) {
            old.must("consume analytics");
            Estate.need(Estate.within(20, () -> old.call("loaded").contains("778")), "changes");
          } else {
            old.show(e.control ? "history bo" : "history ada");
          }
          String update = old.retry(15, "earn bo");
          String put = old.show("create cy");
          return new Estate.Verdict(
              update.startsWith("!") || put.startsWith("!"),
              "other players can still be written",
              "update: %s; put of a new key: %s"
                  .formatted(update.split(":")[0], put.split(":")[0]));
        });
  }
}
