# A row's owner was believed too much, and too little

**Found by** a model-run test of takeovers, which ran the same simulated scenes on 0.11.1 and on the new protocol. Neither bug gave a wrong answer.

**Too much.** A write with no hint went to the member that the row names, marked as if the directory had named it. A member that had given the key up therefore took it back.
A recall does not tell the row, a release tells it a moment later, and one that is cut off from the store never does.

| Of 60 keys that A gave up, and B then wrote | 0.11.1 | Before the fix | After |
|---|---|---|---|
| Back at A after a recall, which `evict` and a full directory use | 0 | 60 | 0 |
| Back at A just after `release` | 28 | 58 | 0 |
| The longest write, with A cut off from the store | 6 ms | 2,097 ms | 7 ms |

**Too little.** Once the directory had been asked, the row's owner was ignored. A member that has read few rows of a table always asks it. With the coordinator down, its writes to the keys of a living owner
timed out for as long as retries kept the question open. None of 150 lambdas succeeded in 15 s, and now all do within 10 ms. 0.11.1 could not write such keys at all.

**Fix.** The row's owner is a hint like any other. A call that comes back from it marks its key in `Hints`, and the next try asks the directory. So does a request for a loan that the directory has sent here.
While the directory is being asked, the row's owner is kept as the hint, to which the calls go if the coordinator is away. A call then also follows more than two hints, since nothing better can be had.

Telling the row of each recall was not chosen. It would add a write to the store for each recalled key, and would mend only the first line of the table.

**Tests.** `OrphansTest.aKeyIsNotSentBackToTheMemberThatGaveItUp` and `theOwnerThatARowNamesIsReachedWhileTheCoordinatorIsDown`. Both failed without the fix.
