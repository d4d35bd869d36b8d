# A gateway is denied if ARP fails before it has told of loss

Status: open. In the first seconds of the loss nothing tells the silence from a crash. The rest of the spell is fixed.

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

## Cost
About four more probes for each lost try, which on a field link is one try in 50.

## Tried in vain
Samples beside gateways that lack CPU had a good link warn of loss.

## Test
`detector/onset_test.go`. `TestALinkThatLosesItsRouterBeforeItHasToldOfLossGetsNobodyDenied` and `TestALinkThatLosesItsRouterSoonAfterLossBeganGetsNobodyDenied` are expected to fail.
