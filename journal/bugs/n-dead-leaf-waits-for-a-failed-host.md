# A leaf that is long dead gets `retry` in the first 5 s of a host's failure

Status: fixed.

## Found by
A second reader, a model, who took out the time that `verify` had allowed L3 after a host's fault.

## How it showed
In the simulator, a host or a site lost power. Lookups of leaves whose leases had lapsed long before were held until 5 s after that, so attempts of 3 s got `retry`. L3 has no such exception. Leaves that had said goodbye were denied within 0.6 s.

## Cause
A denial needs the word of every host that is not missing, and one is missing only after 5 s. It may hold the lease of a leaf that has lost the other site.

## Fix
Once all hosts of one site have said that they are sure, a host of the other is waited for only until two questions have gone unanswered.

That takes no new risk. While the sites hear each other, the sure one has been told of each leaf that has lost it, and is not sure of that leaf. While they do not, it says that the other is missing, and that was already given only one question.

## Test
`TestALeafThatIsLongDeadIsDeniedAsAHostFails` in lab/run/sim. The lab's checker now holds a lookup to its time whatever befalls the hosts.
