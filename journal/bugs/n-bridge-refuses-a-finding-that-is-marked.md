# A gateway beside a block refuses the dead if their keepers count themselves cut off

Status: fixed.

## Found by
A model whose change moved a seeded test.

## How it showed
A storm took 32 of 90 gateways beside a blocked district. One lookup of a dead gateway was refused for 10 s, though its keepers had denied it after 7.4 s.

## Cause
Those keepers counted under half of the fleet, and said so. An origin that sees across a block took no such denial, whatever the inquest had found.

## Fix
It takes the denial of one id once its own inquest has failed on every side, as a bridge does.

## Cost
None measured.

## Test
`TestAStormBesideATieHasMoreDeadDeniedThanInquestsFit` failed without it. That depends on its seed.
