# A log that nobody reads stopped a server

Once the pipe of a server's standard error was full, the next thread to log waited for good. The winner of an election logs that it leads, so it hung, with `/live` at 200.
A member's engine and lease keeper called the service's logger in the same way.

| Option | Verdict |
|---|---|
| An asynchronous appender of Logback or Log4j | A library cannot choose the service's logger. In servers it would end the documented `simpleLogger` settings |
| Queue Leasehold's own lines | Right for members (`Logs`). In a server, JRaft and the database's driver log too, some with locks held |
| Queue the stream | Right for servers (`StandardError`), and not a library's to do |

Both use `LogQueue`. The `ready` line got a thread of its own, since the thread that printed it is the one that ends a failed server.

It costs the caller's thread name and MDC in a service's log, and the last lines of a process that is killed. `LogsTest` fails if the library takes a logger directly,
and caught one that was added while this was being written. `UnreadLogTest` runs a real server on a full pipe. The JVM's own output is not covered.
