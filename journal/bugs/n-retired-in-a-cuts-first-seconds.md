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
None yet. Any center could say that of a gateway which it retires within seconds of losing it.

## Test
`TestARunInASiteThatLosesPowerInACutsFirstSecondsIsListed` in lab/run/recorded is marked.
