# The id of an unknown outcome carries its call

## The problem

[Any call under such an id passed for a retry](../bugs/other-call-under-exceptions-id.md), since the first call's receipt does not say what was asked.

## Options

| Option | Verdict |
|---|---|
| Keep the call in every receipt | Every write would pay two digests and 30 bytes or more, for a case that only a caller's mistake brings about |
| Answer every call but `retry()` with `UnverifiedRetryException` | A true retry from another process would lose its result, which the manual promises |
| Compare in the caller's process alone, and refuse a difference | After a deploy a true retry can differ too. If its first try never ran, the order could then never run under that id |
| One short checksum in the id | It needs rules of its own for ciphers, added fields and results, beside those of `RetryCheck` |
| **The receipt's own digests in the id** | Chosen. The id is longer, and the comparison is the one that exists |

## Wrong guesses

- At first an id with no digests counted as unproven once the cluster had level 0.13. Four seeds of the simulation failed: they got an id just before the level rose, and its true retry just after was told that it could not be compared. Such an id now counts as it did in 0.12.0.
- The short form of `update` passes the word "update" as its text. A retry from another process had to give a text of its own, and was told that its id was reused. That form now counts as having no text, so the retry is unverified.

## What stays

- An id that 0.12.0 gave out, or whose whole ending a caller has removed, still lets any call pass.
- If another call runs first under such an id and the key is then erased, the true retry is told that it took effect. An erased receipt keeps nothing to compare.
