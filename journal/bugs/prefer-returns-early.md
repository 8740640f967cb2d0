# `prefer` returned before the key was here

A model-run test of the core found it, with `PreferReturnsEarly`. If a write to an unowned key was under way, the read after `prefer` was not from the heap in almost half of 300 logins.

## Cause

A member that only stands in for a key answered its own request to take that key, though it had no grant.

## Fix

It says that it cannot vouch for the key yet, and the call asks again after a pause. To wait in the key's queue would hold up its writes for as long as the coordinator takes.

## Cost

Such a `prefer` now waits for the grant, as any other does.

## Tests

`UnownedWritesTest.preferReturnsOnlyOnceTheKeyIsReadFromHere`, in which the old code's read was not local.

One run of the program with the fix ended in a `prefer` that timed out, on a machine whose load was about 180 on 32 cores. Its cause was not traced. Six runs that timed each `prefer` then had none over 200 ms.
