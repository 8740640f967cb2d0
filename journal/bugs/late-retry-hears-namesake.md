# An old id got the outcome of a later request under its name

**Found by** a model-run test of the core, in 0.9.1: `LateRetryHearsNamesakesOutcome`.

**How it showed.** A name was used again after the retention, as the guide allows. `outcomeOf` then said `REFUSED` of the old order, which had been paid, and its retry was called reused.

**Cause.** A store that lacks an id's own receipt answers with the newest under its name. The owner, `outcomeOf` and `leasehold request` each took whatever was found, and asked about the id's age only if nothing was.
The owner's cache of receipts did the same with no look-up.

**Fix.** All three judge a look-up by `Finding`:

| The receipt is | It counts as |
|---|---|
| The id's own, perhaps with a rounded time | The outcome |
| Of a request that is over a retention older | None. Before, a freed name was called reused for as long as the store's horizon lagged |
| Another, and the id is behind the horizon or past the retention | None, and the id is too old |
| Any other | The name's first outcome |

The command [still shows a later namesake](early-guess-hides-receipt.md), under its own time.
An owner whose cache has a later request under the name asks the store for its horizon first.

The horizon alone would not do. While it lags, the store has both receipts, and gives the newer to an id whose time was rounded. Taking that for "not found" would run the old request twice.
So a later namesake is only ever dropped together with the verdict "too old".

`IssueTimes.earliest` also overflowed for an id dated near `Long.MIN_VALUE`, which was then `NOT_SO_FAR`.

**Cost.** One read of the store for a reuse that is dated before the first request. No format changes. An owner of 0.9.1 answers as before.

**Test.** `ReceiptOutcomesTest.anOldIdDoesNotGetTheOutcomeOfALaterRequestUnderItsName`, and `FindingTest`.
