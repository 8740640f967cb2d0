# Functions that blocked together made other calls time out

`SlowCommandsTogetherFailOthers` sent a member eight commands that sleep, and then a put. The lease keeper looks at the engine twice a second, and takes the turn from a function that has held it for 100 ms.
The next turn began the next command, so the put waited for eight looks, and timed out.

For a second after it has taken a turn, the keeper now looks every 5 ms, and allows a function 10 ms. The put took 463, 468 and 464 ms, and the program was deleted.
`StuckFunctionTest.theWaitsForCommandsThatBlockTogetherDoNotAddUpToATimeout` fails without the fix. The waits still add up, by about 15 ms each, and one function can have only eight threads.

| Weighed, not built | Why not |
|---|---|
| Run that function aside from then on | Other functions may block on the same lock. Its sound calls would queue behind the blocked ones, half a second for each |
| Count blocks of under 100 ms together, for `BriefBlocksAddUp` | By arithmetic only: 100 commands of 80 ms would still hold the engine for about 1.8 s. On a starved machine sound functions look the same, and would each cost a thread |
| Always look often | A thousand idle members would wake 200,000 times a second |
