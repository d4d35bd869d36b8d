# When few gateways can still reach a suspect

## The problem

Release 0.3.0 denied a living gateway in 58 of 32,000 runs of `fernlab chaos --vary walls`. We traced about thirty of them datagram by datagram.
In nearly all, a block had left one way to the subject, that way was slow, and a timer that was sized for the usual helper ran out first.

| Kind | What ran out |
|---|---|
| The only way is slow, or fades | The verdict. It waited for three quarters of the helpers, and the one that mattered was in the last quarter, or was no neighbor and had never been timed |
| The denier has just restarted, or gained the range | Its tenure. The subject's other neighbors had presumed it dead, so no view listed it, and their slow trials were still open |
| The denier never held the subject | Its three direct tries of a candidate. Nobody else was asked |

`walls` has fleets of 3 to 25. A fix that suits only those would be fitted to the search, so we added `--vary lifelines`: 32 to 79 gateways, with the subject blocked from most others, or from all but one neighbor.
There 0.3.0 denied in **73 of 2,000** runs, twenty times as often. The cause differs. Every accuser turns to the one relay at once, and a 64 kbit/s link drops their word in its queue.

## Options

Each is how many of 1,280 replays denied: 64 runs of `walls` that had failed, with 20 seeds each. None of the guards gives 642, and all of them 2. All are in 7d1182d, behind switches.

| Guard | Alone | All but it | Kept |
|---|---|---|---|
| With 12 neighbors or fewer, wait for a call, a fade and a call through the slowest gateway known | 295 | 82 | Yes |
| and a fade more if another neighbor was a suspect meanwhile | 247 | 16 | Yes |
| and state a neighbor's measured round trip, which is too small for its slack | 294 | 2 | Yes: it mended a traced case |
| and count a neighbor's cost as its round trip | 296 | 2 | No |
| and do all that in any fleet, once a neighbor needs a relay | 293 | 2 | No |
| A new tenure waits two round trips of that slowest gateway | 503 | 32 | Yes |
| Use word of life that comes after a verdict, or is of a stranger | 584 | 14 | Yes |
| and have others look for a wanted candidate that is silent | 441 | 38 | Yes |
| and for a neighbor that was given up without a verdict | 430 | 2 | Yes: one line |
| Fill a short list of helpers from views | 499 | 2 | Yes |
| Repeat the calls throughout a long trial | 640 | 4 | Yes |
| A slow witness's word may follow a fade | 485 | 2 | Yes, for larger fleets |
| Tell neighbors of trials that will be long, so that they veto | 557 | 1 | No: the tenure's wait covers it |
| Word of a lost peer's life vetoes for 15 s | 637 | 2 | No |
| A hand-off of one that lives vetoes | 643 | 2 | No |
| Giving a neighbor up keeps the delays of its presumption | 642 | 2 | Yes: it was a plain bug |

In larger fleets, on 438 replays of the 73 failures of `lifelines` (39ae5f7):

| | Denied |
|---|---|
| The chosen guards | 20 |
| Without the fade before a slow witness's word | 34 |
| Without passing on word that the suspect is behind a block | 32 |
| Without each of six others | 14 to 21, which is the noise |

An accuser that hears of the suspect through a helper now tells the other accusers, on the Syncs that it sends anyway. They have good links to one another, so the word goes round the bottleneck.
It only lengthens a trial once, and is not passed on at second hand, so it cannot circle. Sending it to a third of the witnesses directly gained nothing (15 against 13 of 152).

## What we had wrong

- **Few neighbors do not mean a small fleet.** The flank of a storm, a joiner and the end of the line have few too. The first build slowed the last verdicts of a storm, and had a crowd of joiners look for one another through a hub.
  Ways now count as few only if the roster and the neighbors' views agree, and only as a trial begins.
- **A vouch is no proof of a block.** A witness vouches for one that echoed 300 ms ago, and has died since. That spread the long trial to all its neighbors, and one repair took 11 s.
- **On a lossy link the word is noise.** Ranges between poor radios were refused 5.25 times in 60, against 4.25 (40 seeds each, with an error of 0.4). A gateway on a slow or lossy link now keeps it to itself, which gave 4.9.

## The price

With twelve neighbors or fewer, a verdict on field links takes about 0.2 s longer, and 1.5 s more when several die together. Beside a satellite link it takes up to 11 s. Larger fleets pay only where a suspect has a witness of 0.4 to 1 s, or was heard through another.

## Other faults that were mended

| Fault | Cause | Change | Result |
|---|---|---|---|
| A gateway that stalls for 2.5 s in every 3.5 kept its dead neighbors from being denied | Each stall acquitted all its suspects, so its view never dropped them | One that has not answered since the stall before, when most did, is presumed dead | 0 of 21 requests refused, in each of two runs on 60 processes |
| Repair took 16 s beside a popular gateway | Its keepers took late answers for silence, and its echoes to them left no budget for its verdicts | They probe it once a second at most | 4.9 s at 60,000 |
| A keeper dropped queries for 3 s in every half hour | Its search was too old for new waiters, and stayed in their way | A new search takes the topic at once | No gap in a simulated hour |

The other option for the first was to ignore a sick neighbor's view. We reasoned against it without building it: the receiver cannot tell a view that is stale from one whose holder alone reaches the subject.

## The waits

All waits that a denial rests on are in `internal/protocol/safety`, each with its derivation and a test of it. Before, one constant of 2 s was the least silence of a verdict, a veto's length and two dozen retry gaps.
The move changed no value, and two chaos runs gave the same story before and after.

## What the wide search added

Once `walls` was clean, the wide search with merges, heals and cold starts still denied. Each row was traced from a failing run, and measured on its replays with other luck.

| Cause | Change | Result |
|---|---|---|
| A joiner's seed, or a pointer that it held, was behind a block, and one helper was asked once | All helpers try it | The traced runs no longer deny |
| All of a gateway's neighbors fell silent. It could not tell that from its own outage, while others gained tenure for its id | It tells the gateways that views name that it runs | The same |
| After a merge, lost peers were within reach of the new neighbors, who were never asked | New neighbors try the lost peers | The same |
| A relayed datagram did not count as word of its sender's life | It does | The same |
| A gateway behind a block evicted the many that it no longer heard | If only one or two still answer, it waits a second fade | Evictions of the living in 2 of 16 runs, then 0 of 32 |
| That one call to a lost peer was lost, and the block stayed | A keeper's last call goes through a neighbor too | 27 of 800 replays denied, then 13 |
| A gateway that had once said that it lags was denied very late when it died | If it alone has said so, the verdict waits for one more turn only | 15.3 and 15.6 s, then 8.3 and 9.3 s |

The last row has a price. With all cores starved, five runs each denied nobody with it or without it, but evicted 3, 1, 0, 0 and 0 of the living with it, and none without.

The first five were not measured each by itself on fresh seeds. [The results](results-0.4.md) have their sum.

## A link that goes dark, and a watch beside a suspect

A model that had not written the code judged eight denials of the last wide searches. Three were beyond any protocol: the only gateway that knew two fleets was blocked from every address that it knew, and without it the others' logs were the same.
Three were plain bugs, and are mended. Each figure is how many of 120 replays denied.

In seeds 29009413 and 28034338 a gateway's link was dark for 5 to 6 s, while another joined in its range. It came back with its old tenure, and denied the joiner.
One late echo had swollen its timeout from 0.13 to 1.1 s, and deafness is four timeouts. The first of them needs only field links.

| Change | 29009413 | 28034338 | Kept |
|---|---|---|---|
| None | 36 | 10 | |
| No tenure while every neighbor is in doubt | 4 | 8 | Yes |
| and use the timeout that stood when a neighbor last spoke (2d4cbab) | 0 | 8 | No: it had swollen before |
| and instead cap the timeout at 0.5 s, or at two round trips if that is more | 0 | 0 | Yes |

The model tried a plain cap alone, which gave 0 of 60 on both. We kept the first change too, since it covers a link that lets the odd datagram through.

In seed 29092789 a watch had a suspect for 87 s, and took it to cover the gap beside it, where another joined. It then said `synced` without the joiner.
It now searches the gap when a lookup removes a member: 14, then 0. Doing so only after a doubt of 10 s gained nothing, since a doubt begins anew with each search.

The new field of 2d4cbab changed which junk `TestWatchesRecoverFromJunkEverywhere` plants, and with that junk a watch took 48 s to be true again, where the test allows 45. It said meanwhile that it was not synced. That is not traced.

## What is left

| Kind | Seeds | What might mend it |
|---|---|---|
| A blocked gateway with one slow way, in a fleet too large for the long waits | 12 of 2,000 in `lifelines` | The attempts above. Long waits for all would put seconds on every storm |
| The only tie of two fleets hears nobody, but is heard | 28053165 | Its knocks could name its seeds. Handing that address over by hand took 20 of 20 to 0 |
| In a fleet of three, lookups fill the only relay's 64 kbit/s, and the handshake starves | 29094455 | Any fresh datagram could veto its sender's denial. Not tried |
| A roster that lags after junk and a merge | 28085080 | Not tried |
| Two fleets whose only tie is blocked from all it knows | 29080009, 29026065, 29097895 | Nothing. The checker still counts them |
