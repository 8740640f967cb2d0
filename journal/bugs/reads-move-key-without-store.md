# Reads moved a key while its store was down

A model-run test of the core found it, with `ReadsMoveKeyWhileStoreIsDown`. A dozen reads earned the reader the key, which it could not load. Nobody could read it from then on.

## Cause

A member learns that the store is down only from a late claim or commit. Reads cause neither.

## Fix

A move that a read earns, and the gathering of keys with copies, need an answer from the key's shard within the last 100 ms. Otherwise `ShardProbes` reads the key, one at a time for each shard, and the move is dropped if that takes 500 ms.
A move that a write earns waits for that write's commit anyway.

Having each caller check the store before it says that it wants keys would cost reads at every member that forwards, though few keys move.

## Cost

At most ten reads of the store a second, for each member and shard, while reads move keys. A move can still meet a shard that died in the last 100 ms, or an heir whose own link has failed unnoticed.
No check can rule that out, since a link may fail just after it. The heir's claim is then stuck, and after 2 s the key goes to the next member that wants it.
`MovesWithoutStoreTest.aKeyThatGoesToAMemberWithoutTheStoreIsWritableWithinOneTimeout` shows that no write of another member fails meanwhile, with the default timeout.

## Test

`MovesWithoutStoreTest`, under both policies that move keys. Both failed before.
