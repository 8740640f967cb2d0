# A sweeper that was cut off from the store kept its turn

It was known from a model-run reading of the code, and `CutOffSweeperKeepsTurn` showed it: an expired key was still in the store a minute later.

## Cause

A member keeps its turn for as long as it asks the coordinator, and it asked however its scans ended.

## Fix

After a page has failed it does not ask for 18 s, in which its turn lapses and every other member offers. It goes on trying meanwhile, and asks again as soon as a page succeeds. So a member that is alone loses nothing.

## Cost

While the store is down the turn goes round, and about three members retry a table's page at once.

## Test

`StrandedKeyTest.aSweeperThatIsCutOffFromTheStoreLosesItsTurn`, which failed before.
