# Gateways that had missed a key were denied, or stayed out, after their return

Status: fixed. Weak links still take about twice as long to return as with only a key.

## Found by

A model that checked the promises on 36 real agents. Eight on weak links were off or in a fade through a revocation, and returned together.

## How it showed

One that had restarted was acknowledged, and then denied for 4.4 s. The fleet was exact after 39 and 47 s, against 12 s with only a key. In other runs a gateway on 64 kbit/s was still alone after 90 s.

## Cause

- The eight were a fleet to each other, so they sealed with their old key for 12 s more. They read the rest, who could not read them.
- Every peer greets one whose datagrams it cannot open. A gateway that lacked a revocation answered each greeting with an empty Handout, which its receiver ignores, and greeted too. On a narrow link those left its Fetch no room.

## Fix

It seals with the next key for each address that already does. It fetches at the first greeting, answers none from a gateway that has more revocations, and greets nobody while it fetches.

| Simulated, 30 seeds: seconds until exact | Median | Over 30 s | Not within 100 s |
|---|---|---|---|
| Only a key | 8 | 0 | 0 |
| Certificates, and no revocation | 10 | 0 | 0 |
| A revocation, with early sealing | 22 | 6 | 2 |
| And no empty answers | 17 | 1 | 1 |
| And no greetings while fetching (kept) | 18 | 1, at 32 s | 0 |

Early sealing alone made real agents worse, with up to 104 denials of the jammed radios in a run.
With all three, two real runs were exact after 23 and 20 s, with no unexcused denial. In one, a watch was not in order at the end, which was not traced.

At first any gateway that had the next key counted as ahead. Two sides that had each revoked then merged sooner, and a range across their border was refused for 3 s in `TestRevocationsOnBothSidesOfACutMerge`.
So only a key under which a fleet has talked seals early. That test may owe its pass to asking for no such range at the moment of the merge, which was not checked.

## Test

`TestASiteThatHasMissedAKeyIsFoundAsSoonAsItHasIt` in lab/run/sim fails without early sealing. `TestWeakGatewaysThatMissedAKeyReturnTogether` is the simulated scene.
