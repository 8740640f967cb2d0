# Transfers went on failing after an outage had ended

A model-run check of the lab's `twobanks` found it, and `TwoBanksFailAfterOutage` shows it. After a pause of the shard of 6 s, transfers that began up to 7 s later failed. It had three causes.

## A backlog that expired for ever

A thread's writes to a key run in order. After the outage the first in line had a millisecond left, and expired while it waited for a loan. The owner turned away the 256 behind it, and all were sent again. By then the next had a millisecond left.
One member sent 40,000 forwards a second for 500 calls, and none succeeded.

A write that has been turned away so three times now gives up once it is in the last sixth of its time, as one does that waits to be admitted. The next in line then has time to run. The cost is that such a write might just have succeeded.

## A timeout that was taken for an answer

`Admission` knew a timeout by the time at which a call ended. But a call is also given up just before that time, when it is too late to send again. One such call made a round look answered and slow, which closed the window to 64.
Members then refused calls for a second after the store was back: 251 to 1,334 calls in each of 16 simulated runs, and none after the fix. A call now says whether it ran out of time.

## The third cause

On a machine that is short of CPU, `Ration` takes the outage for an overload, since every call is overdue and the engine is late. Its limit starts at 2 and grows slowly. That fits a run at a load of 130 on 32 cores,
in which one member sent about 60 forwards a second, and refused the rest for 7 s. It was not changed: a member cannot tell this from the collapse that `Ration` is there to end, and a quicker rise needs runs of a large fleet.

## Tests

`BacklogTest` has one for each fixed cause. Both failed before. The program stays.

## A quicker rise, built and not kept

With five busy loops on the program's two cores, a trace confirmed `Ration`. The limit fell to 2 in rounds with no answer. In the first round after the outage over 1,000 held-up calls were answered, all slowly, so it stayed at 2 or 3 for another second.
148 later transfers were refused, up to 1.5 s after the shard was back. Without the loops none was, on 14 cores or on one.

The attempt took a cut that was made with no answer as blind. The first round with answers then raised the limit to their number, and each answer within an eighth of the timeout added one, until a cut with answers.

| One run each | As it is | The attempt |
|---|---|---|
| Later transfers that failed in the program | 148 | 1, so it still showed |
| Errors in `lab run tidewater --tuned --members 25 --keys 25000 --rate 20000`, on two cores | 0 | 10,086 |

The fleet's runs shared their cores with other work and got unequal shares of them, so they prove no harm. But a collapse also has rounds with no answer, and nothing showed that the attempt is safe there.

## `Ration` is gone

[Credit](../overload/closed-loop.md) replaced it, and opens by one call for each answer. The program passed three times on four cores that it shared with other programs. [Queue times](../overload/queue-times.md) then replaced credit, and a line that forms in a pause counts as a burst. On two cores with five busy loops the program passed three times, and was deleted.
`LaneTest.onABusyMachineAPauseOfTheStoreFailsNoCall` failed without that rule.
