# One sword was delivered and billed as ten

**Found by** reading (J11), and shown by a model-run test of the suspects: `TimerReadsArgumentInNewSense` and `EventReadsInNewSense`. A call's argument, a result and an argument in history did the same.

**Cause.** Only tables had an entry. Nothing recorded the writer's defaults, ordinals or formats for anything else.

**Fix.** Each spells out its defaults and carries a [legend](../values/legends.md), and a reader that would take it in another sense refuses it. What earlier releases stored has none, and no design can add one.

**Cost.** See that page.

**Test.** `LegendTest`, and `DeployTableTest.aChangedDefaultChangesNoPayload` and `aMovedOrdinalIsRefused`.
