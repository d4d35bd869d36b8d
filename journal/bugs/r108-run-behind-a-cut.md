# A retired gateway that ran behind a cut stayed retired, with no power cut

Status: fixed.

## Found by

A model trying leads on real agents.

## How it showed

In one scene a center saw the run, and a storm took all the neighbors. In the other the fleet had no picture and no retirement yet, and the neighbors restarted.

## Cause

Only neighbors were witnesses. And only a center or a retirement began a timeline, without which no sighting is saved.

## Fix

After each change of the register, the agent tells its core when its watches last saw each retired gateway run, by the steady clock of this boot. Every agent begins a timeline if it has none.

## Cost

A center takes a death that it has witnessed to be at most 10 s old. So a run that ends within about 15 s of the retirement still needs a neighbor, and a center that is far slower than that can end a retirement which was made just after the death.
Every fleet now has the traffic and the saves of sightings that one with a standing picture had. The simulator still begins no timeline unless a gateway is set up as a center.

## Test

`TestACenterThatSawARunEndsTheRetirementThatItHearsOfLater` and `TestAFleetWithNoPictureAndNoRetirementDatesItsSightings` in runtime/node.
