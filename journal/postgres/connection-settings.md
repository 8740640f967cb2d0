# What a connection sets, and three assumptions of the deployment

A review of 0.11.1 compared what we assume of our dependencies with their sources. Four of its findings were about defaults.

## A vanished client kept its connections for over two hours

PostgreSQL 15 probed after 7,200 s, nine times 75 s apart, and allows 100 connections. A lost zone leaves two for each direct member and up to 16 for each gateway, so their replacements could be refused.

| Option | Verdict |
|---|---|
| The driver's `tcpKeepAlive` | That is the client's end, which has vanished |
| `options=-c ...` in the startup packet | PgBouncer refuses unknown startup options, and a `DataSource` does not let us set them |
| Advice in the manual | No fix |
| **`set_config` in the question that each new connection asks** | Chosen. It costs no round trip |

It sets 30 s, then three probes 10 s apart, and `tcp_user_timeout` for a connection that has unacknowledged data, which is never probed. It leaves an operator's own settings, and skips a pooler's connections.
The test reads the settings back. No host was made to vanish.

## Rows came as hex

Without a named statement the driver does not know a result's types when it binds, and asks for text: 200,071 bytes for a value that takes 100,032 in binary. Members did not prepare, because of old poolers.
But gateways already tell a pooler by the process id in its greeting, on each connection. Members now do the same, and the flag that went through `Database` and `Link` is gone.
Behind a pooler rows are still hex unless the user asks for prepared statements. Sending them as base64 would save a third of that, and cost the server an encoding on every path; it was not tried.

## The example's JVM

Under 1,792 MiB the JVM picks the serial collector, and with no CPU limit it sizes itself for the node. The image now names G1, and counts two processors.
With `-XX:+PrintFlagsFinal` on 32 cores, that takes the compilers from 15 to 2 and the collector's threads from 23 to 2. No container was run.

## The cluster's DNS

The image caches names for 1 s, but CoreDNS commonly caches them for 30 s. A Service for each pod would give addresses that never change, at the price of a proxy in the path of every commit,
and could not be tried without a cluster. At first the manual only gave CoreDNS's settings.

Servers hardly need the name, since a restarted one dials its peers and a link carries messages both ways. Members do, and the server that they [ask](../network/host-names.md) had the same stale answer.
It now also names the address from which the moved server has dialled it. A wrong one, as behind a translation, costs one failed dial, because a greeting names its sender. `FailingNamesTest` has a case in which every process's name stays stale.
If most of a group moves at once, its servers may have no link to each other, and the settings still help. No Kubernetes cluster was run.
