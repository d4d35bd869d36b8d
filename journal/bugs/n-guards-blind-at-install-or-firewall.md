# Two guards of the upgrade passed behind a dead link or a firewall

Status: fixed.

## Found by

A model reading the fixes of the guards.

## How it showed

Installing `fernmoor-next` with the link out noted nobody, and said nothing, so `switch` passed over a laggard that was rebooting. Its purge passed where a firewall rejected the new port, though others served their clients from that fleet.

## Cause

An empty list was stored as the fleet. A rejected datagram looks like a closed port.

## Fix

A fleet that could not be listed is marked so. `switch` then lists it, and passes only on a second listing 2 minutes later.
Closed ports count only if most of the peers that the new agent has lost said goodbye. For that the status has `goodbyes` and `evictions`.

## Cost

That one wait. The purge needs `FERNMOOR_FORCE=1` on a gateway whose new agent restarted after most had left, or has given up many neighbors in its run.

## Tried in vain

Comparing the lost peers with the old agent's neighbors. Those that said goodbye count as lost too: the last of 40 real agents to stop had up to 22, and one that was cut off had 13.

## Test

`TestAFleetThatWasOutOfSightAtTheInstallIsListedTwiceBeforeTheSwitch` and `TestTheLastGatewaysMayRemoveTheNewAgentOnceOthersHave` in ways/upgrade.
