# After a missed key, a heal waited for further knocks

Status: fixed.

## Found by

A model testing repair on real agents.

## How it showed

Sites had the fleet's key at their first knock, and met it up to 148 s after the heal.

## Cause

The knock that began the exchange could not be read, and the next was up to 90 s away.

## Fix

Knocks start over at an address that greets. A gateway that takes a fleet's key from a stranger contacts it at once. If both parts have revoked, it greets that stranger again until they have made a key.
The eight sites then met the fleet within 65 s.

## Cost

A few datagrams for each meeting.

## Tried in vain

Hurrying the knock alone left one site of eight out for 115 s. Its knock had probably been relayed, so that another gateway got the key.

## Test

`TestAHealGoesOnAsSoonAsTheKeyHasCome` in lab/run/sim.
