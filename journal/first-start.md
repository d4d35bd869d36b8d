# A first start beside a slow machine, and newcomers on one

## The problem

A first start of 60,000 on real machines took 70 s. All tables were exact after 25 s, and rosters took the rest. For 18 s of that, every gateway gossiped as fast as it may: 880,000 datagrams a second.
We had thought that the builds stall, lose patience, and then fall back to gossip. But the gossip began one second after the founding.

## The cause

The simulator shows the same with 1,920 gateways, 60 to a core of speed 0.11, where four cores lose 80%. The fleet is founded before the slow machine has joined. Its gateways then meet members, take themselves for newcomers, and name each other.
Nobody's build has crossed that machine, so those ids are news to everybody, and go round the fleet. The gossip fills the slow machine, which every build must cross. Its late joiners also send bulletins.

In `rejoin`, only a newcomer's two adjacent neighbors sent its id to the editor. They share its machine. If that was slow, the wait of all its other neighbors ran out, and they gossiped it: up to 530,000 datagrams a second.

## What stands

| Rule | Why no roster is trusted that lacks an acknowledged gateway |
|---|---|
| A roster that is being built passes on only the news within its stretch | The build brings the rest. Whoever has built past a neighbor that it lacks still has that spread |
| A joiner that lags and has no roster passes on no news. One that lags raises no id that it does not miss | It is no part of any trusted roster's way to the news, and the newcomer's other neighbors wait for its id as before |
| All prompt neighbors of a newcomer that lags raise its id | That only adds to what they did |
| Laggards are the last choice as delegates, as editors, and to pull from | As before, they get the bulletins of their stretch |

## The gain

One run each.

| First start | Gossip in the 4 s after the founding | 88% of rosters are trusted | 99% are |
|---|---|---|---|
| Before | 70,000 datagrams | 52 s | 60 s |
| **Now** | Under a tenth of that | 44 s | 52 s |

The founding came at 24 s in both. Among 720, gossip went from 76,102 messages to 108.
In `fernlab hosts rejoin` at 1,200, with `--worst 0.7` and seed 21, gossip was 2% of all datagrams, 1% without the third rule, and now does not show. 298 requests gave up before, and 209 after, which is within luck.

## What lost

| Idea | Result |
|---|---|
| The first rule alone, where the slow cores lose 85% | Bulletins took the gossip's place: a third of all that the slow machine sent |
| A building gateway raises no id beyond its stretch | No change, once laggards raise none |

## What stands in the way

Every build must still cross the slow machine, through gateways that have joined. Where it loses 85%, that takes longer than the builds' patience, and the fleet's rosters are trusted after 52 s, as before.
Its prompt neighbors hold the views of all its gateways, and could build that part for it. That was not tried.
