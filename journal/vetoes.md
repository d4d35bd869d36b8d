# Vetoes by name, in place of word of a wall

## The problem

A verdict rests on helpers that would have reached the suspect. Behind a block with one weak bridge they cannot, so 0.5.0 had the bridge tell of a *wall*.
That word named nobody, went up to eight hops, and stopped every denial for 10 s or more. Its signs also came by chance in ordinary storms, which then gave up 6 to 15% of all requests.
And at a narrow bridge they came after the verdicts ([K36](bugs/k36-bridge-denies-healthy-gateways.md)). Making the signs keener mended one and worsened the other.

## The rule

This is its first form. [False walls](false-walls.md) and then [pleas](pleas.md) have what changed since, and why.

Whoever still hears a gateway that others go on missing lodges a veto on that id, with the age of its word. The code is in `internal/protocol/veto`.
A needless veto names only the living, and ends wherever they answer. So its signs can be keen.

| Part | What it does | Why |
|---|---|---|
| Dispute | Opens when a neighbor is accused, or leaves a view that SKIP+ says should hold it. It is upheld if the same gateway still misses it 0.6 s and a round trip after it was heard here | Views keep showing a block after the accusations have ended |
| Weak gateways | One with a round trip over 0.6 s, or a full link, upholds it at the first word | A second complaint would come too late, or be dropped |
| Spreading | To closer kin of the id, and then among all who would be its neighbors | Only those can deny it |
| Bridge | With three disputes that share no gateway, it names all that it hears, and takes no denial | Nobody who misses its nearest neighbors is in its sight |
| Hole | If it has held those three throughout, the veto also covers all who were lost around them, but for any that has echoed directly since | It can name only its own neighbors |
| Awaited | A trial that waits for a slow witness rides on the Sync that drops the suspect from a view | Those who gain the range know nothing of that witness |
| Mayday | One that misses three quarters of its neighbors asks the rest for a veto | It saves two crossings of a slow link |

It replaces the wall's three signs, word of gateways behind a block, and in large fleets the waits for any slow link or relay within two hops.
All but the signs remain beside a neighbor that runs 0.5.0, which lodges nothing. They go with `Table.BesideOlder`. The waits of small fleets, of shattered areas and for a lost neighbor's own slowest witness stay, since a survivor with no neighbor left has nobody to lodge for it.

## Each step

Requests that gave up, at 300 gateways and seed 1, and runs of `walls` that denied. These are single runs, and `mixed-storm` varies fourfold with luck.
From the second step on, ARP's wait is off.

| Step | `fades` | `sites` | `storm-weather` | `mixed-storm` | `walls` |
|---|---|---|---|---|---|
| 0.5.0 | 1,827 | 2,119 | 599 | 84 | |
| Vetoes for walls, with all the old waits | 101 | 219 | 570 | 141 | |
| No waits for slow links, relays or ARP | 55 | 171 | 115 | 102 | |
| The same accuser must persist, and a veto ends where its gateway is heard | 22 | 43 | 85 | 11 | 12 of 300 |
| Weak gateways act at once, and a swamped one's lease is 15 s | 99 | 153 | 90 | 299 | 2 of 450 |
| Word carries its age, and is ignored if older than the receiver's first missed try. No long lease | 21 | 38 | 89 | 226 | |
| Hops are counted, and weak gateways pass on only first-hand word | | | 74 | 44 | 9 of 450 |
| The long lease again, and no verdict is adopted against fresh word | 20 | 60 | 60 | 37 | 3 of 450 |
| A link counts as full if most neighbors are missed while several are heard | 23 | 35 | 81 | 51 | 1 of 600 |
| Awaited vetoes, and the waits for shattered areas and slow witnesses again | 15 | 39 | 81 | 36 | |
| Holes, on any three disputes | 540 | 270 | | 130 | |
| Holes, only for neighbors that were held throughout | 18 | 52 | 84 | 55 | |
| An unmeasured bridge hushes its queue and names its whole view for 3 s | 173 | 41 | 85 | 87 | |
| But not at the end of its own fade | 58 | 39 | | | |

The last two mend a wrong answer that real agents showed, at a bridge whose link had just narrowed: 20 replays of 40 denied, and then none of 12. A lease of 7 s there gave up 28 in `fades`, and denied in 3 of 24.
With a half or a tenth of the fleet on 0.5.0, 4 and 2 of 120 runs of `walls` denied, against 7 on 0.5.0 alone.

0.5.0 denies in 8 of the 450 runs of the table. ARP's wait alone decides `storm-weather`: 482 with it and 81 without. **But the wait stays on.** `Config.Confirms` drops it for a gateway whose machine confirms its next hop, and which speaks up.
A model that reviewed this found that a fade which takes the carrier voids the confirmation, so on a lossy link the living were denied where 0.5.0 denies nobody. It has since given way to [steady machines](allowance.md#arp).

## What failed, and wrong guesses

- **"A veto on the living costs nothing."** In a moving storm they die seconds later, and a lease of 15 s then gave up hundreds of requests. The age of the word mended that, since it mostly dates from before the receiver's own first missed try.
- **A toll on each hop did not stop circling.** Slow links and queues took longer than the toll, so word came back as news, and held dead ids for 40 s.
- **Keeping disputes open while bridging** made bridging feed itself: 337 give-ups in `mixed-storm`.
- **Lodging before all else** starved a gateway with 8 datagrams a second of the repair that would have ended the dispute. Vetoes now take a quarter of the budget at most.
- **Rationing a full relay** at its users changed nothing: 2 of 450 either way. One 64 kbit/s bridge was offered 37 kB/s, so it may still be worth doing for answers.
- **Counting relayed datagrams** as the sign of a full link missed bridges that were too full to be found as relays.
- **The quick side as the bridge's proxy,** from its view, was not built. It cannot tell a view that lags from one that knows better, so it would hold the dead until every slow witness had tried them. Awaited vetoes take the part of it that costs no more than the trial.

## What it costs

Denials that P8 excuses have risen where false walls used to stop them: from 224 to about 430 in `sites`, whose targets are off the air. A bridge refuses its own clients about all absent ids that its roster has.
Deaths near a wall are [partly still refused](bugs/n-deaths-near-a-wall-are-refused.md). The package has about 900 lines, and little can be deleted until 0.5.0 is no longer spoken to.

## What no wait can mend

Word of a gateway needs one datagram that gets through. Take two runs, in both of which a block leaves it one way.

1. It dies as the block begins.
2. It lives, and every datagram that would tell of it is lost until the verdict: the way loses them, fades, or crashes.

Until the denial, the denier and all that it hears receive the same datagrams in both. P9 demands a denial in the first, so the second gets one too. A longer wait only makes the second rarer.
P8 counts the only way's faults as the gateway's own, and covers one of those and not two.
[A second reader](limits-checked.md) found that this holds for loss and for a crash, but that a wait can outlast a fade. So the cases of [K3](bugs/k03-one-slow-way-left.md) and [K5](bugs/k05-block-and-then-the-last-view.md) with one fade are a choice of speed.
