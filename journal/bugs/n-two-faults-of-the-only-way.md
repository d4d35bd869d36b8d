# A blocked gateway is denied after two faults of its only way

Status: limit.

## Found by
The fault search, as a part of [the bug of one slow way](k03-one-slow-way-left.md).

## Proof
A block leaves a gateway one way.

- **Run A:** The gateway dies as the block begins.
- **Run B:** It lives. One of the two fades, and the way then loses every datagram that tells of it, for 10 s.

All others receive the same in both. P9 owes a denial in A within 10 s, so B gets one too.

## Checked by a second reader, a model
The proof holds where nothing comes for those 10 s. A shorter run of losses can outlast a verdict too, though the runs then part in time. That breaks no promise: P8 counts the way's faults as the gateway's own, and covers any one of those, not two.
A single fade is not covered, and stays on the open page.

## Rate
The case `fade-then-one-lossy-way` denied in about 1 replay of 1,000, and later in none of 3,100.

## Test
`TestTwoFaultsOfTheOnlyWaySeldomGetItsGatewayDenied` in lab/judge/chaos allows 2 replays of 100.
