# Folders in doubt hid dark gateways, and a visit to a bench cost a center its record

Status: fixed. It came from [the fix for benches](r080-bench-with-another-key.md), and was in no release.

## Found by
A model testing that fix on real agents.

## How it showed
1. A fleet with two dead gateways got a new key. A center with an empty disk said "0 dark", and exited 0.
2. In such a fleet, with a silent seed, a gateway joined and died. After a restart nobody listed it.
3. A center that was on a bench during a rotation left its own record in `former-*`.
4. Two gateways that visited a bench of one brought its ids home.
5. A record that was taken back listed the bench's gateways as dark. The test for 3 found that.

## Cause
1. A gateway in doubt served a short roster, and only its own list knew that.
2. It saved nothing meanwhile.
3. Files were taken back only by the present keys.
4. Two of three passed for a whole fleet with a new key.
5. The record took in what the watch saw during the doubt.

## Fix
1. A gateway in doubt says so in each Standing. No list is complete while its gateway or a neighbor is in doubt. For a gateway that remembers its fleet, that takes half of its neighbors. With `expect_gateways`, silent seeds no longer prolong that.
2. It saves all but the fleet's size, with the roster in `interim-roster`.
3. They are also taken back by the keys that the referees name.
4. A fleet of under half the folder's size is not taken for its own, unless the seeds are the same.
5. That goes to [interim files](n-visit-to-a-bench-enters-the-record.md).

## Cost
The last flag of a Standing. A center with an empty disk beside a spare has no complete list during that one's hearing.
Ranges do not name the earlier dead during the doubt. A center that runs 0.6.0, or whose neighbors all have empty disks, does not hear of it.

## Tried in vain
A model testing the first form of this fix showed four faults on real agents, which are mended.

- Saving a larger size during the doubt. A center that had visited a larger fleet was marked at home.
- Heeding any neighbor for all of a first run. One spare held a settled center's list.
- Rule 4 whatever the seeds. A fleet that had shrunk by half stayed in doubt.
- Leaving `--retired` out. It said `0 retired.` at an empty center.

## Test
`TestAFleetInDoubtHidesNoDarkGatewayAndForgetsNoNewcomer`, `TestACenterThatWasOnABenchThroughARotationTakesItsRecordBack` and `TestAFolderIsSetAsideOnlyOnTheWordOfAWholeFleetThatNeverHadItsKey` in runtime/node, with `TestOneSpareInDoubtDoesNotHoldTheListOfACenterInItsFirstRun`, `TestAFleetThatHasShrunkKeepsItsFoldersAtANewKey` and `TestAFolderInDoubtKeepsItsFleetsSize`.
