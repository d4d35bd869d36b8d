# A gateway is denied if ARP fails before it has told of loss

Status: limit. That is so for a silence of 10 s or more, before the gateway has told of loss. A shorter one has [a proof of its own](n-short-arp-failure-is-denied.md). The rest of the spell is fixed.

## Found by
A model that ran the test of [that silence](n-loss-hits-arp-too.md) on 40 seeds of the simulator, and one that calculated the odds.

## How it showed
30 s into 30% loss, ARP failed for 10 s, and the gateway was denied in 1 seed of 40. Just after the loss begins it always is. By calculation, so is one long fade in 50 at 1% loss, if the first ARP request after it is lost too.

## Cause
Verdicts allow for failing ARP only as far as the gateway has stated loss. An idle one took a sample every 2 s, so its estimate needed up to 20 s or more to rise. Until then the silence looks like a crash.

## Fix
A lost try has three other neighbors probed at once, and a neighbor's repeated try has one. Under heavy loss those probes lead to more, until all have been told. Under light loss they die out.
A gateway with a slow link, or beside a full processor, does not do that.

| ARP fails for 10 s, so long after 30% loss began | 2 s | 5 s | 10 s | 20 s |
|---|---|---|---|---|
| Denied, of 50 idle gateways in the simulator, before | 45 | 22 | 12 | 2 |
| After | 36 | 5 | 1 | 0 |

**What is left.** Until one datagram has been lost and word of that has gone out, all others receive just what they would after a crash. So only a wait of 15 s for every verdict would help, and every crash would then hold its feeder that long.
The host's errors are no evidence either. A gateway that cannot resolve its router can tell nobody, and a router says "host unreachable" of a dead host too. No verdict uses them.

## Two runs that cannot be told apart
Take a gateway G on a field link, and a time T.

- **Run B.** G's link begins to lose 30% at T − d. From T to T + 15 s it passes nothing, because that loss has made ARP fail. G runs throughout. Take any such run in which G has not stated loss by T.
- **Run A.** G's link keeps its usual 1% loss. By chance, that takes exactly the datagrams between T − d and T that run B loses. They are finitely many, so this is a run of the field links. At T, G loses its power.

Up to T, every gateway has sent and received the same in both. After T nothing from G arrives in either. So all others give the same answers until T + 15 s.
Run A is a plain crash with no slow neighbor, so G's feeder must be answered within 10 s, without G. In run B that answer denies a gateway whose only fault is 30% loss, which P8 forbids.

The proof covers only a G that has not stated loss by T. One that has is waited for, and `TestALossyLinkThatLosesItsRouterForSecondsGetsNobodyDenied` demands that.
A gateway can state loss on less evidence. That moves wrong answers in runs B to refusals in runs A, at the price under *Tried in vain*.

**Rate.** Given a failure of 10 s at a gateway that is not steady, in the simulator (20 gateways on each of 10 shifts):

| d | 2 s | 3 s | 5 s | 10 s |
|---|---|---|---|---|
| Denied, of 200 | 108 | 93 | 35 | 6 |

At d = 0 it is always denied. How often such a failure comes was only calculated. A Linux router rechecks about every 35 s, and gives up after three lost rounds, so not before d = 3 s. Three more must fail for a verdict, and all six do in 1.7% of rechecks. That gives about one denial in 1,600 onsets of 30% loss.

**The socket cannot mend it.** The entry that fails is the router's. An ARP frame would refresh it, but needs `CAP_NET_RAW`, and is lost as often as the router's own questions. The kernel would send one for a datagram to an unused address on the link, which a /30 does not have. Neither was built.

If only the router's end fails, G can still speak. But it learns of its deafness no sooner than from its next probe, and a deaf gateway may not hold its feeder longer than a crash. So it speaks only once it knows of loss.
[Confirming the gateway's own entry](../long-silences.md) removes the rechecks at its end, so what is left of run B needs a loss of carrier too. No wait is added.

## Cost
About four more probes for each lost try, which on a field link is one try in 50.

## Tried in vain
A longer wait for a suspect whose tries the judge has lately lost [gained little, and slowed every storm](../allowance.md#arp). A steady machine has no such failure at its own end, and speaks up after two lost tries.
Samples beside gateways that lack CPU had a good link warn of loss.

With [a patch](../patches/n-arp-onset-is-stated.patch), a gateway that is not steady tells all its neighbors of heavy loss after two lost tries within 3 s. Of 30 gateways, those denied 2 s into the loss went from 17 to 10, and at 5 s from 3 to 2.
But on field links, at least 15 of 150 plain crashes then took over 15 s to be denied, where the slowest had taken 3.8 s. It lost.

## Checked by a second reader, a model

The proof holds for a silence that outlasts the 10 s for which P9 lets the feeder wait. Run A is unlikely, but P9 has no odds, and the patch below shows that it is common enough to matter.
It does not cover a shorter silence. The runs then part while the answer may still wait, and the gateway is denied only because verdicts are quicker than the promises ask. By the page's own odds that is about 99 in 100 of these denials, so the one in 1,600 onsets belongs to the other page.
The tests of the rate have a silence of 10 s, and so lie within the proof. The kernel settings are a remedy, and no condition of P8.

## Test
`detector/onset_test.go`. `TestALinkThatLosesItsRouterBeforeItHasToldOfLossGetsNobodyDenied` is expected to fail, and `TestALinkThatLosesItsRouterSoonAfterLossBeganIsDeniedAtTheKnownRate` bounds the rate.
