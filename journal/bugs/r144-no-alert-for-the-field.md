# Monitoring by the manual raised no alert for the field, and two counters were false

Status: fixed.

## Found by

A model testing tokens, sites, DNS and metrics.

## How it showed

With one center scraped, a twin and a full disk raised nothing. Retries for a twin counted as found, and each row of a site reported all rows' refusals.

## Cause

No rule read the surveys. Requests were counted in the core, below where a conflict becomes a retry, and with the agent's own. Refusals were counted for the process.

## Fix

Rules go by the surveys, which now also give keys, and the gateways that are unstable. That is a trailing field of Condition. Troubles that may pass count only if the same gateway has them in two surveys. A tenth of the fleet dark is a page.
Each gateway's doors count what their clients get.

## Cost

A gateway that is scraped too raises two alerts. One that has not joined, or is cut off, shows only as dark. Collectors of 0.6.0 name nobody as unstable.

## Test

`TestOneControlCenterRaisesTheAlertsOfTheField`, `TestAlertsFireWhenTheySay`, `TestRequestsAreCountedByWhatTheirClientsGot`, `TestQueriesAreCountedByTheirReplies`, `TestAServerCountsOnlyItsOwnRefusals`, `TestASurveyNamesThoseThatAreRepairing`.
