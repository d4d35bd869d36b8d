# After a blackout of the whole fleet, a complete outage list lacked a recent newcomer

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

In a settled fleet of 12, a gateway replaced another and ran for a minute. All lost power, and all but it returned. `outage 0/0` exited 0 without it.

## Cause

The roster was saved only after a pause that grows to an hour, so no disk had the id.

## Fix

A gateway saves within a second when its roster takes in a neighbor that the stored one lacks. A black start merges all disks, so the neighbors' are enough.

## Cost

A save for each new neighbor, and at most one every 30 s. One that joins within those 30 s can still be lost, if all its neighbors are resting and lose power.

## Test

`TestANewNeighborIsSoonOnDiskHoweverLongThePeersWouldWait` in lab/run/recorded.
