# A frozen owner stopped a member's reads of large values for 3 s

A model-run test of the core found it, with `FrozenOwnerStopsLargeReads`. An owner of 200 values of 100 kB froze. A `getAll` of them took 3 s, and a `get` of a healthy owner's value failed after 2.5 s as overloaded.

## Cause

A read that the store answers while its owner is mute goes on, so that the key is taken. It kept its room until the owner's lease had ended.

## Fix

`ReadCall` gives the room back once its caller is answered, but for 512 bytes, which bound the number of such calls. It also drops the store's value and the caller's future. Giving back the room alone was weighed and not built: those two would have kept every value in memory, uncounted.

## Cost

An owner that wakes before it is thought silent, which takes about 300 ms, still answers the reads that were sent to it. Those answers have no room reserved, and are dropped as they come.

## Test

`LostOwnerOfLargeValuesTest.readsThatTheStoreHasAnsweredLeaveRoomForOthers`, which failed before. A first version passed without the fix: its twenty keys were more than the owner's memory holds.
