# The last sweep of seeds for 0.9.0

78,981 seeds ran at 2732e3d4, from 20,000,000, and 20,519 at e4175f30, from 21,000,000. Of those 99,500, 76,000 were plain, and the rest had `--history`, `--timers`, `--feed` or `--expiry`.
Four ranges ended early at a failure. Six seeds failed, and none of them shows a loss.

| Seed | Sign | What the trace shows |
|---|---|---|
| 20021213 and 21101432, `--feed` | A key's last change was never handled | It looked like a skip, and is none. The reader had a limit of 2 calls in flight, and four subscriptions. A round whose call is refused waits a fixed 5 s, so they begin together again, and are refused again. Adding a tick to that wait let one seed pass and not the other. A random pause would end the lock step, but a game that fills its limit would still starve its consumers. So from 0.9.1 on a consumer's calls take none of that limit, as its reads of pages never did. Each subscription has one round out at a time |
| 20044866, `--expiry` | A put failed because its function "does not return" | The owner's thread stalled for 7 s as it took the first try. The retry was taken for that of a hung function, though a put's is the library's own. Its receipt says that it failed, and its value was never stored |
| 20012804, `--timers` | No backup could be taken | The backup rightly refused a cluster file that lacked two new shards. Both had keys. A coordinator on retired folders had answered the simulation's operator that nothing was under way, and the true one then finished the addition. `add-shard` edits the file first, and reports such an answer as unfinished. The simulation's operator now asks again at the end, and the seed passes |
| 20076746, and 20044051 with `--expiry` | The search for an order gave up | Both have an order; see below |

## The two undecided seeds

Both histories are serializable, with each thread's order too: `Replay` accepts an order for each. The product was right.

Each has a delete that was open for long, and that fits at once but is needed much later. In 20076746, request 5 must wait for 28, which was answered late.
In 20044051, request 99 must be the last write to its key. The search placed them early, and then tried every order of the other keys' steps before it went back that far.

The full search now drops a position if one key alone has no order from there (`SingleKey`). That loses no order, and what passes is still decided by `Replay`.
That decided 20076746. It decided 20044051 only once a key also kept the steps on other keys that follow its unanswered transactions.

That first order of 20044051 was valid, but hardly the true one: it explained the last read by request 162, which was never answered, and whose value the store never showed. With 162 left out the search gave up again,
probably since the key alone can use another such transaction. So one search now leaves out every unanswered write whose value nobody has seen. It finds an order with none of them.
A larger limit also passes that seed, but the orders to try grow exponentially with the distance.

`SearchTest` passes both histories, rejects the first without its delete, and compares the new search with trying every order on 100,000 small histories.
Each seed takes about 30 s, since the three quick searches give up first.
