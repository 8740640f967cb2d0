# The last sweep of seeds for 0.9.0

78,981 seeds ran at 2732e3d4, from 20,000,000, and 20,519 at e4175f30, from 21,000,000. Of those 99,500, 76,000 were plain, and the rest had `--history`, `--timers`, `--feed` or `--expiry`.
Four ranges ended early at a failure. Six seeds failed, and none of them shows a loss.

| Seed | Sign | What the trace shows |
|---|---|---|
| 20021213 and 21101432, `--feed` | A key's last change was never handled | It looked like a skip, and is none. The reader had a limit of 2 calls in flight, and four subscriptions. A round whose call is refused waits a fixed 5 s, so they begin together again, and are refused again. Adding a tick to that wait let one seed pass and not the other. A random pause would end the lock step, but a game that fills its limit would still starve its consumers. So from 0.9.1 on a consumer's calls take none of that limit, as its reads of pages never did. Each subscription has one round out at a time |
| 20044866, `--expiry` | A put failed because its function "does not return" | The owner's thread stalled for 7 s as it took the first try. The retry was taken for that of a hung function, though a put's is the library's own. Its receipt says that it failed, and its value was never stored |
| 20012804, `--timers` | No backup could be taken | The backup rightly refused a cluster file that lacked two new shards. Both had keys. A coordinator on retired folders had answered the simulation's operator that nothing was under way, and the true one then finished the addition. `add-shard` edits the file first, and reports such an answer as unfinished. The simulation's operator now asks again at the end, and the seed passes |
| 20076746, and 20044051 with `--expiry` | The search for an order gave up | Not decided. The earlier checker would have passed them |
