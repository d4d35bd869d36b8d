# Merging several agents lost addresses, reasons and conflicts

Status: fixed.

## Found by
A model testing the clients and connectors, and one following up leads.

## How it showed
A watch said `up` at a dead address, and turned goodbyes into `silent`. Twins on two sides of a cut were shown by chance, with exit 0. `status PREFIX` was complete without gateways that only the second agent reached, and over a twin.

## Cause
A lookup that settled a watch's doubt gave only yes or no. The first find was final, and pages kept the first of each id. A report on health was amended only for its author's `silent`, and ignored `duplicate_id`. A collector's own `partitioned` mark was dropped too.

## Fix
A watch takes the address and profile from the lookup, and keeps a goodbye until it is told. Different addresses for one id are a conflict in lookups, batches, pages, watches and reports, once a second request has ruled out a move.
With several agents, all list the range before and after the survey. What only others list is asked one by one, and what changed sides meanwhile is unanswered. `duplicate_id` makes a report a retry. A collector says in a new flag that it is cut off, and another is then asked.

## Cost
A find waits for the other agents: up to about a second, or 0.1 s for a silent one on plain loopback. While an agent's status says `partitioned`, it waits for each that is at work, as only then are twins unknown to the gateways themselves. A batch keeps pace with the slowest agent that is sending. `status PREFIX` with several agents costs two listings more.

## Tried in vain
One listing before the survey: the random test found reports that were short, after a cut between the two, in several of 1,200 seeds. Comparing counts alone can be fooled by joins, so it is only a last check.

## Test
`TestTwinsAreAConflictWhoeverReachesThem`, `TestAMoveBetweenTwoRepliesIsNoConflict`, `TestAWatchTellsTwinsAcrossACutFromAMove`, `TestAGoodbyeOutlastsTheWaitForAnotherAgent`, `TestAWatchThatAnAgentRefusesGoesByItsLists`, `TestHealthCountsWhatOnlyTheSecondAgentKnows`, `TestACutOffCollectorsPageCountsOnlyInAMarkedReport`.
