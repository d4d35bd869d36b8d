# A gateway is denied if ARP fails before it has told of loss

Status: open.

## Found by
A model that ran the test of [that silence](n-loss-hits-arp-too.md) on 40 seeds of the simulator, and one that calculated the odds.

## How it showed
30 s into 30% loss, ARP failed for 10 s, and the gateway was denied in 1 seed of 40. Just after the loss begins it always is. By calculation, so is one long fade in 50 at 1% loss, if the first ARP request after it is lost too.

## Cause
Verdicts allow for failing ARP only as far as the gateway has stated loss. An idle one takes a sample every 2 s, so its estimate needs 20 s or more to rise. Until then the silence looks like a crash.

## Fix
None yet. Sampling faster after a lost try would shorten the spell, and only waiting 15 s for every verdict would close it.

## Cost
None.

## Tried in vain
Nothing yet.

## Test
`TestALinkThatLosesItsRouterBeforeItHasToldOfLossGetsNobodyDenied` is expected to fail.
