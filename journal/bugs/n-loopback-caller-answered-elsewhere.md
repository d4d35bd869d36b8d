# A newcomer with a seed at loopback stayed isolated beside agents of 0.4.0

Status: fixed. It came with [K37's fix](k37-loopback-given-to-the-fleet.md), and was in no release.

## Found by
A model comparing a mixed fleet with one of 0.4.0 alone, on real agents.

## How it showed
18 of 40 machines got a second gateway, with the first as its seed by loopback. With half of all agents on 0.4.0, 6 such newcomers of this release were isolated 40 s later, in 3 runs of 4. None was in 4 runs without 0.4.0.

## Cause
From reading, and repeated in a unit test: an agent of 0.4.0 on another machine had settled on `127.0.0.1:7480`, and reached the seed through a relay. The seed sent its answers for that address by the same way.

## Fix
A direct call from loopback ends any relayed path to its address. None was then isolated in 6 such runs.

## Cost
None.

## Tried in vain
Nothing.

## Test
None. The fix went with the support for 0.4.0.
