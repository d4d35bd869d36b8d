# A leaf never learned that a host was revoked

Status: fixed.

## Found by
A model that listed the known bugs, from [the design of leaves' certificates](../leaves-certificates.md).

## How it showed
In the simulator, leaves stayed with a revoked host that kept running. One that two stolen hosts had led away never returned. Whoever had a leaf's ended key file could pass for its hosts at each start. A new host took a leaf whose revocation had been left to lapse.

## Cause
A leaf holds no revocations, and was told only of its own.

## Fix
A leaf names the hosts' certificates that it has met, and its key file, in its full Holds. Each host shows it the revocations of those, at once and again when it speaks. It then drops that key, refuses that certificate, and asks its seeds who its hosts are. It keeps the end of a key file on its disk.
A leaf whose sites are both held asks one other seed each hour. A host refuses a certificate that may have lapsed, as a member does. [The options](../host-signatures.md#telling-leaves-of-a-revoked-host) are in the journal.

## Cost
20 bytes for each host in a full Hold, and one such Hold in place of a keep-alive after a start. By arithmetic, under 0.2 MB a month for a leaf with a seed that does not hold it.

## Tried in vain
Nothing.

## Test
`TestLeavesTurnFromARevokedHostAndTakeItsSpare`, `TestALeafThatStolenHostsOfBothSitesHaveLedAwayFindsItsWayBack`, `TestANewHostInStepFiveTakesNoLeafWhoseRevocationLapses`, `TestALeafLearnsThatItsKeyFileIsEndedAndRemembersThat`.
