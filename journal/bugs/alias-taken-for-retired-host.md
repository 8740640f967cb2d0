# Members took an alias for a retired coordinator

**Found by** model-run tests of [the fix for retired hosts](retired-hosts-stop-members.md), before its release. It brought three regressions on PostgreSQL.

| How it showed | Cause | Fix |
|---|---|---|
| A member whose settings name the coordinator by an alias, such as a Service, never found it again after a plain restart | The alias counted as a former address, and was dialled in each outage. A server answers on its newest connection, so every answer came from the alias and was dropped | Only addresses that coordinators have given as their own can become former ones. The answer to a probe counts under any name, since retired hosts get no probe |
| A coordinator that was rebuilt on new hosts and one replaced host was found only if that one led | A follower's hint was dropped | The hint is noted as a former address, so it is asked who it is and passes the same check |
| A member that had gone over to retired hosts stayed out of service after they stopped | It took their history for the one to follow, and the real coordinator for a rival | It remembers the histories that it followed in this generation. It may go back to an earlier one, and then forgets the later ones |

A replaced host's name can also become an alias of a present one. So a retention from a former address is no longer dropped: it waits until the sender has said who it is.

**Other ways, not built.** Sparing only the names that were never listed misses that last case. Judging a sender by its greeting would have to reach every actor. Undoing the first fix would bring back a stale read.

**Cost.** A hinted leader is asked a second later. By reading, a member whose settings list all present coordinators and one that was replaced before it started still calls that one, as in 0.7.1.

**Test.** Six cases of `RetiredHostsTest` fail without the fixes. The finder's two programs and the two of the first fix each passed at least three times.
`CutOffMemberStaysWithRetired` still shows while the old hosts run. In four runs of four, the member wrote within a second of their stop.

A second model-run test, with aliases, TLS, gateways and load, found one more price. After a rebuild on other addresses, members write again 1.4 to 2 s later than those of 0.7.1, since the partitions' old addresses stay binding until the next
`askForServers`. Asking at once in `LeaseKeeper.joined` was not tried.
