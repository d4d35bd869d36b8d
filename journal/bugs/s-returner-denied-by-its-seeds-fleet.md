# A returner of a large fleet was denied by its seed's fleet

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
In a fleet of 3,000, a feeder restarted, and one of its gateways had a seed in another fleet. After its join was acknowledged, that fleet denied it for 4 s, with no mark: 85 of 153 lookups. Release 0.6.1 did not.

## Cause
A returner of a fleet of over 1,024 put off its first knock on every seed, by up to 20 s, since thousands may share them. And a join waited for a silent seed only in a fleet of up to 256.

## Fix
A knock is put off only on a seed that a returning neighbor with a lower id has too. Returners name their seeds to each other for that, in the new message Knocking.
So the lowest of those who share a seed knocks as soon as it has its place, and so does one that has a seed to itself.
In a fleet of any size, the join waits for such a seed's answer, or for the 3 s that a joiner among doubts waits.

The real case now denies 0 of 156.

## Cost
In a fleet of over 256, a restart takes those 3 s if one of its seeds is dead, or is left to a neighbor. A crowd waited that long before: the slowest joins of `storm` took 4.63 s at 1,000 on both builds, and 4.91 s against 5.04 at 2,400 (three seeds).
Returners whose neighbors all run an earlier release knock at once.

## Tried in vain
By reading only: to save which seeds have answered. A crowd that is given its seeds anew, as in every scenario of the lab, would then all knock at once.

## Test
`TestAReturnerOfALargeFleetIsNotDeniedByItsSeedsFleet`, whose lone returners failed before, and `TestAReturnerThatMayNeedItsSeedKnocksSoon` for one in a crowd.
