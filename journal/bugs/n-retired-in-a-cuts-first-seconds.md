# A retirement in a cut's first seconds outlasts the gateway's last run

Status: open.

## Found by
A second reader, a model, who checked [the proof for a run that no disk has](r001-run-that-no-disk-has.md).

## How it showed
In simulation, on the real recorder. A site was cut off, and one of its gateways was retired 5 or 6 s later. The site lost power 2 s after that, and all of it but that gateway returned. It stayed retired. From 8 s on it was listed.
Witnesses that run 0.6.1 raise none of the doubts, so there a later retirement can stand too.

## Cause
By reading: the site has not yet saved that it is cut off. The center is on the large side, and so does not say since when it has missed the gateway.

## Fix
None yet. Any center could say that of a gateway which it retires within seconds of losing it. But the site's last save may be hours old, so any unended sighting would have to count. A neighbor that had been off for a week would then undo such a retirement. That is not built.

## Test
`TestARunInASiteThatLosesPowerInACutsFirstSecondsIsListed` in lab/run/recorded is marked.
It first retired 5 s into the cut, and now does so at 6 s. At 5 s the center has not always reached its verdict: on 1 of 12 shifts it retired nothing, so the test had nothing to judge. The bug showed on the other 11, and must show at 6 s.
