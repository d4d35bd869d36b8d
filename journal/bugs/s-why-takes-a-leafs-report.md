# `why` through a leaf and a center called an unknown id dark

Status: fixed.

## Found by
A model testing clients and connectors.

## How it showed
With the leaf's agent named first, a mistyped id was `dark` with exit 0. The center alone said `never_seen`.

## Cause
The client chose by the count of evidence. Neither had any, so the first won.

## Fix
With equal evidence, an agent that has asked witnesses comes first. Of two that have, one with a record of the id does.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestWhyTakesTheReportOfTheAgentThatKnowsMostInEitherOrder`.
