# When names fail

Each dial looked its name up first, which made two outages. If names stopped resolving and a leader died, a member could not follow the election, though no address had changed.
And if the new leader had restarted under a new address, members dialled the old one until their JVM's 30 s cache expired.

**Keeping the last addresses** (`KnownHosts`) is safe, since a greeting names its sender. It is not enough: a member has often never dialled the followers. So every replica of
a group that is called is looked up when it becomes known. Refreshing them on a timer was dropped: 1,000 members with 100 servers would make 3,300 look-ups a second at one in 30 s.

Always dialling the kept address first would send the next dial to a host that is known to have failed. So after a failure a dial waits for the look-up, for 200 ms at most,
and not at all for one that has hung for longer.

**Getting past the JVM's cache:**

| Option | Verdict |
|---|---|
| Set `networkaddress.cache.ttl` | It is read once, and belongs to the service. Done in servers only |
| Clear the cache by reflection | Needs `--add-opens`, and the library asks for no flags |
| A DNS client of our own | Passes over the hosts file, and whatever else the machine resolves by |
| **Ask a server** (`Whereabouts`) | Two small frames, once a second for each name that is out of reach |

A member may be given other addresses than the servers have on purpose, to send it through a proxy. So an answer carries the server's own end of the connection, and counts only
if that is what the member dialled.

What is left: a member that reaches no server at all, or only through a proxy, still waits for its cache. Another member's name that was never looked up cannot be found while names fail,
unless a server knows it.

`NewLeaderHasStaleAddress`, whose member has the default cache, wrote again 0.8, 1.1 and 0.7 s after the leader was killed.
