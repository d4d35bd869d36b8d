# A retirement made under 0.3.0 is lost if the way back leads through 0.4.0

Status: fixed.

## Found by

A tester of the outage record and the audit, on real agents.

## How it showed

A retirement was undone. The agent crashed and was rolled back to 0.3.0, where the gateway was retired again. After upgrades to 0.4.0 and then to this release, it was dark (2 runs of 2). With a clean stop in place of the crash, it stays retired.

## Cause

By reading: the retirement has no date, and so the least rank. [The second copy](n-second-copy-misjudged.md) that the crash left still has the undoing, which wins. The rank is raised only if this release reads 0.3.0's file itself.

## Fix

[The stay is ranked](n-backup-revives-what-0.4-undid.md) after the second copy, whichever release wrote the file last.

## Cost

None of its own.

## Tried in vain

Nothing.

## Test

`TestARetirementOfTheFirstFormatOutlastsAnUpgradeThroughTheLastRelease` and `TestTheLastWordOnARetirementStandsThroughAnyStaysCrashesAndRestores` in runtime/store.
