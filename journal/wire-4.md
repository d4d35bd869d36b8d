# Wire 4, and not a larger wire 3

## The problem

A rollout runs two builds side by side for 20 hours. The new core drops claims, grants and obituaries, on which a 0.2.0 gateway bases its denials.

## Options

| Option | Cost |
|---|---|
| Grow wire 3 | A new gateway would have to clear its joins with old witnesses, hold claims for old ranges, and send obituaries. All the code that was to go would stay, and the fleet would keep the old denials until the last gateway had moved |
| **Wire 4, beside wire 3** | Each gateway runs two agents for the length of the rollout, with twice the memory and idle traffic. Clients move when the new overlay is whole |

Only the second was built, since the first rules out the smaller core. The two overlays ignore each other, so neither can mislead the other.
`make rollout` goes from 8ef3dc8 to this build and back on 200 processes, and checks every answer. [Upgrading](../docs/upgrading.md) has the steps.
