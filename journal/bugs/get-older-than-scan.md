# A get was older than a scan before it

It was a known limit, and a model-run test showed it with no fault as `GetIsOlderThanScan`.

**Cause.** An owner shows a key's old value for 50 ms after it sends a commit. A read of the store waits that out, and a scan did not.

**Fix.** A page is held back for the whole 50 ms and the margin for clock rates. A shorter wait would need each store to tell the age of its newest commit in the page's range, deletes included. That was not built.
The sweeper shows nothing and does not wait. `export` shows its file only at the end, and waits once.

**Cost.** 52 ms for each page of `scan` and `keys`. So one scan reads at most 19 pages a second, which is about 5 MB from each shard.

**Test.** `ReadOrderTest` scans a write and a delete that have landed unheard. Without the fix the owner then showed the old value. At first both cases passed without it, since the scanning member had yet to join and so took over 50 ms.
The simulation now enters what a page shows of a key into the history, as a `get`.
