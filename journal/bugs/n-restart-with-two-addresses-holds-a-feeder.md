# A quick restart of a gateway with two interfaces held its feeder for 10 to 17 s

Status: fixed. It came with the fix for twins, and was in no release.

## Found by
A model that checked a record of clients' requests on real agents.

## How it showed
A gateway with two addresses was killed and started again. In 17 of 98 restarts its feeder's ranges waited 10 to 17 s, where 0.4.0 took 0.2 s.

## Cause
Some neighbors saw the new run at its other address, and took it for a rival until the verdict on the old one. Yet it answered the very probes that were sent there.

## Fix
Such an echo shows that the new run has the old one's port, so it is no twin. The id moves once the other address is proved. In 20 restarts on real agents the feeder then waited 1.2 s at most, and mostly 0.1 s.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestANewRunThatAnswersTheOldOnesProbesFromAnotherAddressIsNoRival`.
