# Behind PgBouncer's defaults, a stop of 1 s costs 16 s

**Found by** a model-run test of the database, as `PoolerProlongsRestart`. It is open.

**Cause.** In PgBouncer's `objects.c`, one failed login sets the pool's `last_connect_failed`. `launch_new_connection` then dials no server for `server_login_retry`, 15 s by default, and `check_fast_fail` turns every client of that pool away. Nothing that a client sends ends the wait.

| Option | Why it was not built |
|---|---|
| Wait before dialling again | Nobody knows how long the stop will last, and one early try by any client of the pool starts the 15 s. It would also slow every failover without a pooler |
| Log in as another user, or to another database | That is another pool, which the operator has not given us |
| Ask PostgreSQL itself whether it is back | Its address is not in the URL, and the pool's other clients would still dial |

So the library cannot mend this. The manual now names the setting, with which the program's control has a write after 2.6 s.
