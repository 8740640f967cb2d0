# A transaction far past its limit was never refused

A model-run test of the core found it, with `OversizeTransactionJams`. A transaction on 64 keys of 4 MiB borrowed them again and again until its deadline, and ended as unknown.

## Cause

The limit was checked only after the code had run, which needs all loans at once. They took longer to come than a transaction may keep its first.

## Fix

A transaction is weighed with each loan. Once its values pass the limit it gives back all but its lead, asks for no more, and fails [on the lead](oversize-transaction-runs-on-retry.md).

That alone did not mend the program. All loans were still asked for at once, and the first call ended as unknown, probably because they clogged the link until the caller thought the runner silent. So a transaction asks for only
as many at a time as are likely to show that it is too large. The table's likely size was too low a guess, since the loads of absent keys wear it down: 18 loans went out, and the call was unknown again.
With the lead's own size as a floor, 3 went out, and each call failed in 50 to 140 ms.

## Cost

A transaction whose values pass 16 MiB before it runs now fails even if it would have shrunk them. A wide transaction whose lead or table has values of over 256 KiB borrows in several rounds, 13 at most.
The retry of an applied transaction under the library's id ends as unknown if its keys have since grown past the limit, unless the lead has its receipt.

A small lead among large keys of a table whose size is not yet known still asks for too many. Its call may end as unknown, with nothing changed.

## Tests

`OversizeTransactionTest.itFailsWithoutRunningOnceItsValuesPassTheLimit`, in which the old code ran the transaction. Only the program showed the number of loans.
