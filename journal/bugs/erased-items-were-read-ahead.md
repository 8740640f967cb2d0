# A handler got an erased key's items that had been read ahead

**Found by** reading (J73).

**How it showed.** A subscription holds up to 16 pages of each range. A slow or blocked handler got their items however long after `erase` had returned.

**Cause.** Nothing bounded a page's age.

**Fix.** No call of the handler begins with a page that has waited for over a second. Its range is read again from the handled cursor, also between two calls of a batch. Three rules keep that from harming a slow consumer:

| Rule | Without it |
|---|---|
| Such a range then reads one page ahead, and one more for each that is handled | Each slow call costs up to 64,000 entries read in vain |
| It keeps its turn for up to 5 s | A range whose answers come later than others' is stale at each turn, and starves |
| If the store answers that entries have left for their age, the old pages are used. A batch with a gap is not stopped | Events that could be delivered are lost. A handler that scans in `missed` would scan before each call, and might never catch up |

**Cost.** A handler whose calls take over a second has [its next batch read again](slow-handler-starved-parts.md) for each call, and waits for that, about 0.1 s. It waits while the store is down, where it used to finish what it had.
When one shard goes silent, such a consumer's other ranges can wait for 10 s, once.

**Test.** `ErasureAndReadAheadTest`, which expected the failure, and `ReadAheadTest`.

## What is left

`ReadAheadTest` expects both of these to fail.

**A page that was read just before the erasure.** Take two runs that are the same until the consumer's last answer from the store. In one the key is then erased, and `erase` returns before the call begins. The consumer sees no difference, and must make the call in the other run.
So no rule of the consumer's alone closes it. The gap is a second, plus the page's time on its way and any pause of the process.

| Option | Why not |
|---|---|
| `erase` waits until all pages are too old | Each erasure takes over a second. The age must then count from the question, so a consumer on a link that needs a second for a page gets nothing. A pause between the check and the call still passes |
| `erase` asks every consumer | It fails or waits for a lease whenever one is away, and a call that has begun still has the items |
| Read again before each call | It narrows the gap to a round trip, and ends reading ahead for all |

**A consumer that is further behind than its feed's time.** The store cannot say whether entries that it no longer has were erased too. Dropping them would close this, at the price in the third rule above.
