# A leaf that became a member was its own twin for a moment

Status: fixed.

## Found by
A model that tested the clients on real agents.

## How it showed
Leaves with a round trip of 3 s were killed, and started at once as members. One id of 24 had a `conflict`.

## Cause
A host took a datagram that came after it had found the member for a sign that both ran. That may have been on its way.

## Fix
It goes by when the leaf surely ran.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestADatagramThatWasOnItsWayMakesNoTwinOfAMember`.
