# An agent of several gateways that lost its link reported the fleet as down

Status: fixed. [Two more forms](n-mute-site-reports-all-down.md) were fixed later.

## Found by
A model testing the agent's ways in.

## How it showed
With two rows and a cut of 20 s, a watch reported 16 of 16 running gateways down, marked, and the history stored that.

## Cause
The rows heard each other, and each took that for a working link.

## Fix
A watcher knows the gateways of its own process, and counts only others as a sign of its link. It searches for a doubted member only once it has heard such another since the doubt began.

## Cost
A `down` can wait one more round trip at such an agent. An agent that runs half of the fleet or more still counts its own rows, since it could otherwise never report the death of the few others.

## Tried in vain
Nothing.

## Test
`watch/housemates_test.go`.
