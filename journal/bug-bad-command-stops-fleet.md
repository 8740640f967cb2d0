# A function that hung on one key stopped one member after another

A model-run test of the core found it, with `BadCommandStopsFleet`. Three new requests for one key left three members unable to write any key.

## Cause

Only a retry ran on the side thread. The key's next owner knew nothing of the hang, and ran each new request on its engine's thread.

## Fix

A hung member's lease keeper still runs. Half a second after it has stopped renewing, it sends the key to every coordinator (`HangsOn`), and goes on doing so. The leader passes such keys on with each lease, which is
seconds before the key can have a new owner. Members then run all code on that key on the side thread, lambdas too. Coordinators and members each keep the newest 16 keys, for five minutes after they last heard of them. Nothing is logged.

Eight threads that are left behind would still stop a member. So once two runs of one function hang on one key, further requests like them are not applied there until one returns.

| Option | Why not |
|---|---|
| Run all functions off the engine's thread | Two wake-ups for each write |
| Run a procedure aside until it has proved itself | A function that hangs on one key's value has long proved itself on others |
| Give the engine a new thread | The hung one holds the loop's lock, and may be in the middle of a socket's buffer, or be a caller's thread |
| Warn of the procedure, on all keys | One starved member could send the fleet's busiest command through one thread each. Lambdas have no name |
| Fail the refused requests for good | The earlier runs may only be slow, and the failure would use up a caller's id |

These were weighed and not built.

## Cost

A new message, at level 0.7.1. Code on such a key is slower. All lambdas count as one function, so after two have hung on a key, that member runs no other on it.

## What is left

The first request still costs its member. A function that hangs on many keys costs a member for each, and so does a lambda that several members begin within 5 s.

## Tests

`LimitsOfWorkTest.newRequestsWhoseFunctionHangsOnTheSameKeyCostNoOtherMember` failed before. `SideThreadTest.oneFunctionOnOneKeyLeavesTwoThreadsBehindAtMost` has the bound.
