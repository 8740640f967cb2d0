# Strangers and lost clients shut HTTP's clients out, and a withdrawn token outlived its head

**Found by** model-run tests of suspected outages, of the HTTP clients and in the field.

| Program | How it showed | Cause | Fix |
|---|---|---|---|
| `IdleConnectionsShutOutHttp` | 4,096 silent connections gave a valid token 429 | A connection counted from its start | It takes a seat when it shows a token. Strangers crowd out only each other |
| `LostClientKeepsHttpFull` | A lost machine's watches kept the server full for a quarter of an hour | A write to a lost peer succeeds until the kernel gives up | A full server ends its oldest watch for a new client, if that has lasted 30 s |
| `WithdrawnTokenStillWrites` | A body that was held back was used after the withdrawal | The token was read only at the head | It is read again if any of the request comes later than the head |
| None | nginx held a watch's events back | It buffers an answer unless it is told not to, and speaks HTTP/1.0 | The headers say so, and such a request gets no chunks |

For lost watches, Java's sockets have no `TCP_USER_TIMEOUT`, and keep-alive probes stop while a comment is unacknowledged. Ending every watch after a minute would have disturbed all clients, to help only a full server.

**Tests.** Four cases in `ConnectionsTest`, which failed before, and the programs.

**Cost.** A request whose body comes apart from its head reads the tokens twice. A server that is full of live watches ends one for each new client, and that one must connect again.
