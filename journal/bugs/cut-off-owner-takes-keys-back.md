# An owner without the store took its keys back

**Found by** a model-run test, as `CutOffOwnerTakesKeysBack`.

**How it showed.** An owner that read two keys often lost the store. No other member's transfer between them succeeded in 30 s.

**Cause.** Just after the offer the directory still named the owner, so its next read acquired the key anew, which voided the offer. A fence also began the wait of 2 s again, and after 5 s the member forgot that it was cut off.

**Fix.** For a second after such an offer, calls go to the heir. The wait counts from the shard's last answer, and a member wants no key of a shard that owes it one. See [the design](../overload/reach.md).

**Test.** `UnfitMemberTest.aTransferTakesTwoSecondsThoughItsCutOffOwnerKeepsReading`, which fails without the fix.

**Cost.** If that offer is lost, the key waits a second longer.
