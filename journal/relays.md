# Relays

## Problem

A gateway that was cut from its SKIP+ neighbors, and reached by all the rest, was denied 630 times in 70 s and warned of nothing.
Two gateways that could not reach each other kept their feeder's ranges from ever completing.

## Choice

One way is to let the overlay do without the edge. Then SKIP+ is never exact, and claims, views and ranges each need a case for it.
The other is a path for each address, below everything else: the datagram is wrapped and sent to a third gateway, and the edge stays a neighbor. We built only that one.
Its whole state is a table of at most 256 paths that expire. A relay keeps nothing.

A path is learned by one rule: answer by the way that the datagram came. The detector finds the first way, by the calls that it makes about any suspect.

With 70 processes and one cut from its 16 neighbors, 1,401 requests in 70 s got no denial and no retry. In `blocked-pairs` at 1,000, 5 requests gave up, against 1,069 before relays and witnesses.

## The rules

A reply takes the way that the last datagram came. The direct way is tested after 0.25 s, then less often down to every 32 s, and is taken back once it works in both directions.
A candidate's fourth try goes through a neighbor that holds it, so new edges form across a block too.

## What went wrong

- Junk paths wrapped a Relay in a Relay, and a gateway passed one to itself until it filled the datagram. A datagram that holds a Relay now always goes directly.
- A block on the way out is the hard case. The gateway hears every try, and its echoes, which go nowhere, fill its budget. Its one useful datagram waited behind them, first as a chore and then with the queries.
  It now goes before all else.
- Helpers drawn from the four outermost neighbors on either side seldom lay in the far third of the line. A lone suspect now gets one of the two outermost on each side.
- A suspect answered a seeker only through the helper that had brought the try, and only as a chore. The way back may be blocked, and a slow link's chores wait. It now also answers through a neighbor
  that it has just heard, before all else. From the third call on, helpers are drawn from all neighbors, since the same few outer ones kept failing.
- After a fade, edges stayed on a relay, and a fade of that relay then evicted them. An accusation that comes directly is now answered directly.
- The link estimator took what a block lost for a slow link, so echoes that come through a relay are not read.

## When one gateway is the only way

The chaos search found about 20 false denials in 50,000 runs with blocks. Ten of the 13 that we replayed were the checker's: its "neighbor that still reaches" was a gateway that nobody knew.
The rest were too rare to learn from, so a throwaway variant of the search blocked one gateway from nine tenths of the fleet in every run.

| What the traces showed | Change |
|---|---|
| A witness that had just heard the suspect did nothing when told of it. Only the suspect answered, and only to those that it held | The witness tells each accuser itself, on an echo. Any Sync would do at first, but a deaf gateway sends those too |
| The relay moved or faded, and the verdict fell on the gateway behind it. Or the observer moved, and the word went to its old address | The trial begins anew, with new calls. At first it did so while the relay was working, which kept a dead gateway for 15 s if another had taken its address |
| Three drawn helpers missed the one that mattered, or none was idle, and the call still counted | Ten neighbors or fewer are all called, and a busy one is better than none |
| One lost call decided | A lone suspect's calls follow each other at once. On lossy links that cost 6% more bytes, so there they do not |
| Two gateways filled a slow relay with their tries. Each heard the other all along, and found it dead when patience ran out | Tries through a helper slow down, and one that is still heard is let go without a verdict |
| A gateway that had just moved went back to the address in its neighbors' old views, and pinned it | The views never pin an address |

The failures of that variant on field links fell from 12 in 4,000 runs to 11 in 8,000 with the first two rows.
With mixed links it had 28 in 3,000 before the next two, and 15 after, together with a longer wait for slow neighbors. Giving a found suspect 6 s for its echo gained nothing (25 against 22), and was taken out.

What is left is mostly a second fault just as the block begins: the suspect or the only way to it fades, moves or is overloaded.
Calls that outlasted a fade would cover the first of these, and add about 0.4 s to every verdict.

A gateway that can send and not receive kept putting off its own verdict, and its feeder was refused for 15 s. It now says that it is deaf once its tries have gone unanswered for longer than a fade.
Saying so after a second of silence got one evicted at the end of a fade.

## Firewalls that pass only replies

Such a gateway keeps all its neighbors, since it writes to them too, and in a test its lookups all succeeded on a repeat. So nothing showed.
When its requests need repeating, it now asks eight strangers through a neighbor to answer both ways, and warns if four more come back by relay than directly.
Requiring that none come directly missed the firewall, probably because some strangers had been written to during the join.
