# One long wait for a bridge holds every later death for 15 s

Status: fixed.

## Found by
A model tracing the independent check's phase of trouble in the simulator.

## How it showed
Beside a flapping link and a slow neighbor, gateways that died anywhere in a fleet of 300 were refused for 15 s, over the next 20 s (P9).

## Cause
A gateway kept one wait: the longest that any word had asked for, until the latest end that any had named. So the short waits of later deaths kept renewing the long one.

## Fix
Each wait now ends with the word that asked for it. No word holds for less time than it asks for.

## Cost
None measured. On seven seeds the phase had 97 late requests against 165, and no denial. One seed was worse, with 26 against 9.

## Test
`TestALongWaitForABridgeIsNotRenewedByShorterOnes`.
