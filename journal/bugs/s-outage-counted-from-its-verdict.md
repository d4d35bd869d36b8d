# An outage was counted from its verdict

Status: fixed.

## Found by
A model that played a new user on a storm day.

## How it showed
`outage --history` called a silent outage exact, though it began 3 to 4 s before its date. A leaf's outage of 71 s had 34 s, and `forward --down-after 60s` dropped it.

## Cause
Both went by when the agent had learned of the death.

## Fix
A silent `down` has `after`, which is 2 s before the first missed probe. The report shows that, and calls no silent outage exact. The quiet feed [counts from it](../two-feeds.md#when-a-down-is-due).

The first form went only by the watch's `suspect`. A second model then found that the gateways inside a dead feeder get that late or never, so their `after` was up to 7 s too late, or 30 s too early. The watch's `down` now says since when their stretch of ids has been in doubt.

## Cost
An outage that is up to 2 s too short may be sent. For a leaf that is a keep-alive, and after a gap the gap. A forwarder with `--down-after` begins a new epoch at the upgrade.

## Test
`TestASilentDownSaysFromWhenItsOutageMayHaveLasted` and `TestNorIsADeadFeedersStartAfterItsDeath` in lab/run/recorded, `TestAnOutageThatIsDatedByItsVerdictIsNotExact` in ways/outages, and `TestAQuietHistoryHasOnlyTheLongOutages` in directory.
