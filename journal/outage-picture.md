# The outage picture

At 8ef3dc8 the page built its own list from a watch's stream, and the agent remembered the dark only while some watch was open. So a reload, Back or a restart
gave a green "0 dark" with feeders dead, and the manual told operators to keep a command running. Six tabs took all of a browser's connections.
The cause was one: the reader owned the knowledge. It now belongs to the gateway, in `internal/runtime/ledger`, and the page only draws it.
[The outage record](outage-record.md) has later changes to its dates, its file and retiring.

## Where the list is kept

Both were run on 60,000 gateways with 12,000 dark, in Chromium at a phone's size with its processor slowed to a quarter. The events were scripted, not from a fleet, and the machine was busy.

| | A stream into the page (8ef3dc8) | The agent's ledger, polled for changes |
|---|---|---|
| To open the picture | 2.1 to 3.1 s | 0.3 s (0.6 s before ids were cut as text and not as big numbers) |
| Longest freeze of the page | 676 ms | 153 to 189 ms |
| Bytes to open it | 1.7 MB for the dark, and an event for each of the 48,000 | 157 KB |
| After a reload with no other reader | The watch fills again, in minutes | The same 0.3 s |

The browser's own storage was rejected by argument: each device would have its own truth, and Go and the commands none. A shared worker would have mended only the six tabs.

A poll costs the agent 2.2 ms at 60,000, and a whole picture 7.7 ms, with the ledger locked. The core's events wait for that lock, so readers get a quarter of the time between them.
Naming a feeder from all its members took 17 ms, so it goes by three. A real agent that had loaded such a ledger was resident in 32 MiB, and in 55 MiB at the worst of its
48,000 going dark and being listed. The core's own state for so wide a watch comes on top, and was not measured with it.

## How long to watch with no reader

| Rule | Why not, or why |
|---|---|
| Not at all, and only remember | Honest, but each reload would leave a gap and cost a refill |
| For good | One tap on a crew's phone would make a field gateway watch the fleet for ever, and every member would send it news in every storm |
| A setting | The default would be wrong for the control room or for the field |
| In proportion to use (kept) | A glance costs 15 minutes, and a shift keeps the picture over a weekend |

Plain watches are remembered but not kept open, since a program that stops one expects its ranges back.

## Dating

The ledger keeps, for each range, until when it was vouched for. A gateway that is next found missing went between then and now. Stamping each member instead would mean a write of 60,000 lines
to say that nothing had changed. The earlier end is moved back by 30 s, since a watch vouches for the dead for a while. The first figure was 15 s, from the 10 s after which a mute member makes it stale.
Then a simulated watch of 2,000 in `storm-weather` (seed 77) saw crashes up to 28 s late and never went stale. A witnessed time is when the watch learned it, so it is late by as much.
If every notice of a death is lost, both can be later still.

Three gaps were not obvious:

- **A paused process** learns that it is stale only when it wakes, so the time of `stale` says nothing. The ledger is told the time each second, and takes a jump for sleep.
- **A partition** is witnessed, but what lies beyond it is not. The first version dated a gateway that died on the far side to the moment of the cut. Now the heal widens such dates to the whole cut.
  It also widens those of the 30 s before, since the mark comes after the first `down`.
- **Before the first watch** nobody has seen anything. Only the fleet's roster knows who is missing, and until it is trusted the picture is not green. The first version (4b6a0e2) paged through
  the range for its `silent` ids. That costs 235 searches at 60,000, and cannot tell "none" from a roster that is still filling. On the old core it found 11 of 42, where the local roster gives all 42.

On 200 real processes, 40 that were killed showed in 4.8 s. After `kill -9` of the agent their times were unchanged, and one killed meanwhile lay within its span.

## The file

A whole file is 7.8 MB at 60,000, and a rollout changes it every 1.2 s. So changes are appended, and it is written anew when it has doubled. Formatting with `fmt` held the lock for 103 ms, and `strconv` takes 20.
Each line stands alone, the dark come first, and the first line counts the snapshot, so a file that is cut anywhere in it is known to be. One cut exactly between appended lines is merely
old, and the next complete list finds those who have gone since. Nothing expires by the clock, which may be a year wrong after a restart.

A gateway that was removed on purpose would stay red for good, and teach operators to ignore red. So it can be retired. That is a state and not a deletion, or the roster would bring it back.

## Holding `down` back

`DownAfter` wraps any sequence of events. Inside the agent it would come before a client's merging of several agents, which makes `down` events of its own. It holds goodbyes too, so that a rollout is quiet,
and gives their reason with the `suspect`. While the watch is stale it releases nothing, as a return might have been missed.

Server-sent events always begin with `reset`. Sending it only with `Last-Event-ID` would have spared old readers one event, and failed any reader that reconnects without the header.

## The page

The old guess of the layout went by group sizes, and took /16 districts for feeders in a small fleet. It now goes by which bytes the ids use. The first draft showed the serving gateway's green "Healthy"
above 12,000 dark, and green feeders under a notice that the record was lost. Both were seen only in screenshots. Views are patched in place, since replacing them each second loses focus and taps.
