# Small writes under an order's id waited behind all code on large values

A model-run test of the core found it, with `OrdersWaitBehindLargeValues`. An owner had a backlog of slow commands on 200 kB values. Deposits of 8 bytes into another key, under ids that were 2 s old, all timed out.

## Cause

An id that is over a second old may be a retry, so its code runs on the side thread. That ran one thing at a time, in one line with the code on large values.

## Fix

`SideThread` has two lanes, one for large values and one for small retries. They share the record of hung runs and its limit. A request does not start in one lane while it runs in the other, which a value that changes its size could cause.

## Cost

A member can have two side threads at work. Small writes under old ids still wait for each other's code.

## Test

`SlowCodeTest.aSmallWriteUnderAnOldIdDoesNotWaitForIt`, which failed before.
