# A relayed knock took the turn of a direct one

Status: fixed.

## Found by
The model that fixed the key exchange after a heal.

## How it showed
A site whose only open pair was the direct one healed after 94 s or later, in 2 simulated runs of 9.

## Cause
A small fleet sends one knock in eight on a lost peer through a neighbor. The next direct one then came a whole wait later, which is up to 90 s.

## Fix
Where the wait is over 20 s, the next knock follows a relayed one after about a second.

## Cost
A seventh more of those knocks, by calculation.

## Test
`TestEachLostAddressIsKnockedOnDirectlyInEachTurn`.
