# After an erase, a write under a used id returned and wrote nothing

A model-run test of the clients found it, with `ReusedIdAfterEraseSaysWritten`. A key was written under an id and erased. A `put` of another value under that id returned, and a `putIfAbsent` said true. The key stayed absent.
`delete`, `erase` and `compareAndSet` did the same.

## Cause

An erased receipt keeps its id and outcome, but no fingerprint. `Endings` took any call under that id for the retry, and a put needs no stored result to return.

## Fix

| Option | Outcome |
|---|---|
| Keep the fingerprint, or some bits of it | Whatever tells a retry from another value also confirms a guess at the value. A balance or a birthday is found in a moment, so `erase` would not erase |
| Throw `RequestIdReusedException` | False for a true retry |
| **Throw `AlreadyAppliedException`** | Chosen. It is what updates and commands get after an erase, and it is true in both cases: the request of that id took effect once. The message says that its arguments are gone |

The library's own ids belong to one call, so they still return.

## Cost

A true retry of a `put`, `delete`, `erase` or successful conditional write, under a caller's id and after a later `erase`, now throws where it returned. A caller that reuses an id and takes that exception for a success is still misled;
nothing that an erase may keep could tell it apart.

## Tests

`RetryTest.afterAnEraseNoOtherWriteUnderAUsedIdReturnsAsIfItHadRun`, which failed with the old code. `afterAnEraseAConditionalWriteStillSaysWhetherItWrote` required the old return, and now requires the exception.
