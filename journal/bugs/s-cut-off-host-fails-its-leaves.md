# A host that was cut off failed its leaves' requests

Status: fixed.

## Found by
A model, as a tester of leaves on real agents.

## How it showed
One site lost its backhaul. A leaf's own agent got `retry`, or a marked denial, for 7 running gateways of 13.

## Cause
The id picked the site, and its answer was final.

## Fix
An Outcome says that its host is cut off. The leaf then asks the other site, and goes back only if that is silent or cut off too.

## Cost
While both sites are cut off, a request is made at both.

## Tried in vain
Asking again after any mark would double each slow denial while the hosts are new.

## Test
`TestALeafAsksTheOtherSiteIfOneIsCutOff`
