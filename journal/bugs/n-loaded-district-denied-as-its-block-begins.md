# A loaded district with one healthy pair had members denied as its block began

Status: fixed.

## Found by
A model that played the independent check's phase of the district, with its load, in the simulator.

## How it showed
A running member was denied, with no mark, about 2.5 s into the block (P8). That happened in 5 of 28 seeds at 200 gateways. It has not been seen on real agents.

## Cause
Within a second, the relayed probes of both sides are more than the pair's budget carries. Word of some members crossed only after their verdicts, and the proof of a wall came later still.

## Fix
The relay has the first evidence. Once it carries repair both ways for two pairs with no gateway in common, one of them through a second relay, it has the losses around held until 5 s after their first missed tries (`veto/ferry.go`). None of the 28 seeds then denied anybody. A relay that is narrow, or near a gateway that is short of CPU, does not do this. Nor does one in a fleet of up to 64: none of 28 seeds at 60 needed it, and two seeded tests at 36 had one or two late refusals with it, which were not traced.

## Cost
A death at such a moment is denied after 5 s.

## Tried in vain
Waiting for three pairs left 1 seed of 28. A rule without the second relay and the CPU passed 84 seeds, but held up verdicts beside moved gateways and slow machines.

## Test
`TestALoadedDistrictThatKeepsOneHealthyPairIsNotDeniedAsItsBlockBegins`. It keeps six of 30 seeds, of which seven failed before.
