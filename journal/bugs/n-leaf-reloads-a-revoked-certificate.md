# A leaf took a revoked certificate at a reload, and went dark

Status: fixed.

## Found by
The independent check, on real agents.

## How it showed
A leaf got a new certificate, the old one was revoked, and the old files came back. A member refuses that reload. The leaf took it, and its hosts shut it out.

## Cause
A leaf holds no revocations, and asked its hosts only about other authorities.

## Fix
It asks about every other certificate, by its number and its second of issue. A host answers with the signed revocations that end it.

## Cost
A round trip to each holder at a renewal. If none answers in 4 s, the leaf takes the files, as it has no host to lose.

## Test
`TestALeafLearnsThatACertificateIsRevokedBeforeItTakesIt`, for a single revocation and for a cutoff.
