# Upgraded agents amid 0.6.1 denied every leaf

Status: fixed.

## Found by
A model that tested leaves and hosts on real agents, behind the kernel's NAT.

## How it showed
Five upgraded agents of one feeder never learned of the hosts. A single one denied leaves for its first 10 s.

## Cause
Old members pass no list on. An agent sought the hosts only at an audit, only with under three upgraded neighbors, and denied meanwhile.

## Fix
An agent beside any older member lists the hosts' ids as it joins, and asks those for their list. Denials and a watch's `synced` wait for that. They are marked while its roster has a host that is not found.

## Cost
Amid 0.6.1, denials in the moment after a join wait for one range. With hosts, each such agent compares lists with one every 8 s.

## Tried in vain
Nothing.

## Test
`TestGatewaysAmidOlderMembersDenyNoLeaf`.
