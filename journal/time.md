# Where the time goes at full size

## The questions

These were written before any machine was borrowed. One machine cannot answer them: the return after a storm among 60,000 takes about 400 cores at its peak, and in the simulator computing takes no time.

1. In `storm` at 60,000, with certificates and two watching centers, how long does each phase take, and do the machines compute, send or wait meanwhile? Why are the last ones last?
2. What do certificates and the centers add to the same storm with a fleet key?
3. Do `storm` and `rejoin` keep every promise there? On 0.6.0 both denied running gateways.

The rig is the smallest that [carried this before](full-size.md#on-600-cores): 150 machines of 4 cores, with 400 gateways in one process on each.

Both storms collapsed, so these followed. The simulator, with slow cores at 4,000, collapses in several ways, and cannot say which is the real one.

4. Which messages fill the machines, and which rule begins them? A build that counts both plays the same storm with a key.
5. What is left if all word of blocks is ignored, and does 0.6.1 collapse too?

After [the fixes](slow-hosts.md), on the same rig:

6. Questions 1 and 3 again.
7. Does a real partition of 20,000 from 40,000 heal, and do machines that really lose power come back, with every promise kept? One machine has neither to offer.

That cluster's fleets never came to rest before their storms, so it answered neither.

8. The same two, at the utility's own density of 60 gateways to a core: 250 machines of 4. The tunnel and the hosts take over a third of this rig's cores, and the imitated links much of the rest.
