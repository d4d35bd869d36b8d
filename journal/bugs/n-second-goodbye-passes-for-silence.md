# A gateway that stopped cleanly twice while a stream was broken was called silent

Status: fixed.

## Found by
A model testing the watches on real agents, once.

## How it showed
The client's stream was broken while a gateway stopped, ran again and stopped. Its watch gave `silent`, though the agent had heard both goodbyes.

## Cause
The client [takes a missed goodbye from the outage list](n-reconnected-watch-calls-goodbyes-silent.md), but took only one of the run that it knew. The list has the last run's.

## Fix
It also takes that of another run, if the agent dates it after the last event before the break. Both times are of that agent's clock. The `down` has the run that the caller knew, and the last goodbye's reason and time.

## Cost
None.

## Tried in vain
On paper: an `up` for the missed run first. That would call a dead gateway running, and start `--down-after` anew.

## Test
`TestAGoodbyeOfARunThatABrokenStreamHasMissedKeepsItsReason` in client.
