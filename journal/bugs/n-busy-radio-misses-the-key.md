# A busy gateway on a narrow link missed the next group key, and was denied

Status: fixed.

## Found by

A model that checked the promises on 36 real agents with certificates.

## How it showed

After three revocations within 8 s, healthy gateways on 64 kbit/s were denied 239 times. One stayed out for the remaining 113 s.

## Cause

A key is handed only to one that holds all revocations. Those spread as retirements do, which can wait: a gateway on a slow link was only shown the digest, and fetched nothing while its link was full.
The others began to seal with the new key after 12 s all the same.

## Fix

The register of revocations is urgent. It is fetched ahead of lookups, however full the link, and a slow neighbor is sent up to three entries outright.

These are simulated fleets of 36 with three revocations. Five gateways had poor links, and listed the fleet every 2 s.

| | Runs | One lacked the key in use | At most for | Runs with a denial |
|---|---|---|---|---|
| Before | 24 | 7 | 58 s | 4 |
| Fetching goes first | 90 | 2 | 13 s | 0 |
| And a few entries are sent outright | 90 | 1 | 2.4 s | 0 |
| And two greetings at once in place of eight, which saves CPU | 90 | 2 | 11 s | 0 |
| And another neighbor is asked each second (kept) | 240 | 0 | | 0 |

The late ones of the third and fourth rows had a round trip of 2.8 s. They asked once a round trip, and a try was wasted if a revocation overtook it.
On real agents the checker's three scenes now deny nobody, from the third row on.

## Not built

A longer wait before a key seals would keep the two sides of a healed cut apart for as much longer. Sealing with the old key for each peer that still uses it needs a rule against two that copy each other until the key ends.

## Test

`TestABusyRadioGetsEachKeyInTime` in lab/run/sim fails without the fix. `TestABusyRadioThatHasMissedAKeyCatchesUp` passed before it too.
