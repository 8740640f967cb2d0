# A member's first event needed every shard

A model-run test of feeds and timers found it (`FirstEventNeedsEveryShard`). With one shard down, a new or once-paused member could commit no write that emits, even on healthy shards.

Before an event, older members must be shut out and every shard must be able to file it. The coordinator logged that only for timers, so with events alone each lease asked again.

The member that finds the cluster ready now tells the coordinator, which logs it (`EventsPermit`) and says so with each lease. `FirstEventTest` fails without that.
The permit of history could not stand for it: that is logged before the shards are asked, and a commit that an older shard cannot read would hang its key.

The price is one more small message with each renewal, and the file `events-in-use` in the coordinator's snapshots. After the upgrade or a rebuild, the next first event still asks every shard.
