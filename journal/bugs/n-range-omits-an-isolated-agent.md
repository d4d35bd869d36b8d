# A range left out an isolated agent's gateway, which a lookup found

Status: fixed.

## Found by

A tester of the clients.

## How it showed

With a healthy agent and one whose radio link was out, `lookup` found the latter. `range` left it out with exit 0, and the audit called it not found, in 3 rounds of 3.

## Cause

An isolated agent finds itself at once, but holds a range until its time is up. The client passed it over after 0.7 s, with nothing of it to merge.

## Fix

Before a page stands, each isolated agent that was passed over is asked for its own gateway by a lookup. The 0.7 s now come on top of its round trip and handshakes, so a distant one finds itself too.

## Cost

One more lookup for the page that holds its id.

## Test

`TestARangeListsAnIsolatedAgentsOwnGateway`, `TestADistantIsolatedAgentHasTimeToFindItself`.
