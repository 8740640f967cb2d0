# An erased key's timer went before its value

A model-run test of the core found it, with `ErasedTimerGoesBeforeValue`: a listing showed the timer gone, and a later `get` still had the value.

## Cause

An owner shows no old value [while a commit changes timers](send-showed-before-sender.md). An erasure did not count as one, since the store deletes its timers by itself.

## Fix

`Batch.changesTimers` counts an erasure.

## Cost

Reads of that commit's keys wait for the store's answer.

## Test

`TimerScenarioTest.anErasedKeysTimerNeverGoesBeforeItsValue`.
