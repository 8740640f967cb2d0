# Bounds on a feed's reads, and a cursor within a page

Only the chosen designs were built. The others lost by argument.

## Reads

[Consumers that caught up](../bugs/catching-up-overloaded-member.md) overloaded their link, and the overload kept itself going.

| Option | Verdict |
|---|---|
| A longer or growing patience | Moves the point of collapse, and bounds nothing |
| The member's lanes for calls | Their calls have deadlines, and the game's reads would wait behind pages |
| A limit of bytes in each query | Needs new servers, and one entry can still be 8 MiB |
| Turns at the member, for each shard | Chosen. It works with both stores and with older servers |

A worker asks again every 5 s with the same `PageRead`. That only says that the read is still wanted. So nothing needs cancelling, and an engine that has started anew gets its reads back.
A lane's width is 4 MiB over the largest recent page, and is halved by an answer that took over a second. Ranges that were at their end have a lane of their own, 16 wide.

Left: if all 16 polls meet new values of several megabytes at the same moment, over 32 MiB can wait at the server until the lane has narrowed.
And a request is still sent again after 10 s, so a link that carries less than one page in that time carries copies.

## Finished items

[A page can take many calls of the handler](../bugs/busy-key-repeated-finished-items.md), and the store's cursor passes only whole pages.

| Option | Verdict |
|---|---|
| Smaller pages, down to one entry | One commit can hold 10,000 events, which is 20 calls |
| Remember the place in memory alone | A close or a crash still repeats it all |
| Save a count of the page's items | A page that is read again may have lost an erased key, or have been split by a move. A count would then skip items that nobody has had |
| Save a digest and a count for each finished entry | Chosen. Nothing is skipped unless that very entry was handled |
