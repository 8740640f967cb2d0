# A test of moves passed by its seed

`MovesTest.hotKeysSpreadOverTheMembersThatUseThem` began to fail with 3 moves in the tenth second, where it allowed 2. The policy had not changed, but the
coordinator's start and the members' timers had, and with them the order of events. Twelve seeds, and then 24, suggested a regression: 5 of 24 failed, against 1 on 0.7.2.
That was chance.

| Seeds 25 to 144 | 0.7.2 | 0.8.0 |
|---|---|---|
| Seeds that fail the test | 15 | 15 |
| With 3 moves or more in second 10, and in second 11 | 15, 4 | 13, 3 |
| With any move in seconds 12 and 13 | 0 | 0 |
| With an uneven load in second 10 | 2 | 2 |
| All moves of the 80 keys: mean, most | 83.7, 99 | 83.9, 97 |

So the test looked for rest while the keys were still spreading. Letting an owner shed a third of its load each second, not a quarter, did not help: 4 of 24 seeds
failed. It passed the test's own seed, which would have hidden that. I infer that the tail is the coldest keys', whose windows of 76 calls close only every 2.7 s.

The test keeps its seed, its load and its check of balance in the tenth second. It now allows no move at all in seconds 12 and 13, and bounds the total, which it did not before.
It is looser in one way: moves may go on for two seconds more.
