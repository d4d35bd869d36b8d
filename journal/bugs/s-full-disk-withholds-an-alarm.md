# A full disk withheld a stored alarm

Status: fixed.

## Found by
A model that tested clients and connectors on real agents.

## How it showed
A `down` was stored, and the disk filled within the forwarder's delay. It was not sent for as long as the disk was full.

## Cause
The quiet feed waited for the agent's word that no return was on its way to the disk.

## Fix
Without that word it waits 10 s. Such a choice cannot be made again from the stored events, so the forwarder notes that in its state first, and begins a new epoch if it crashes there.

## Cost
A gateway that returns while the disk is full has its `down` sent, and its `up` only once there is room.

## Tried in vain
On paper: an agent that notes waiting events anew when it stores them. Every restart during the fault would then pass for a long outage.

## Test
`TestAQuietHistoryHasOnlyTheLongOutages` in directory, and `TestADownThatAFullDiskHasLetOutIsTakenBack` in ways/forward.
