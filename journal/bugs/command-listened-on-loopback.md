# A command on a server's host listened on loopback

**Found by** a model-run test of the servers and their tools, in `CommandOnServerHostHoldsKeys`.

**How it showed.** `import` ran on the first coordinator's host, whose own name is 127.0.1.1, as on Debian. No member could reach it, and the game's writes to
imported keys took 2.1 s at the median, against 49 ms.

**Cause.** A command listened on the address that reaches the first coordinator, whatever that was. It also failed if there was no route to that one.

**Fix.** `OwnAddress` takes the first route that is not loopback: to any coordinator, or else to any member.

**Cost.** One more question to the coordinator, if no coordinator is on another host. If no member is either, the command still listens on loopback,
where a member that joins later from elsewhere cannot reach it.

**Test.** `OwnAddressTest`.
