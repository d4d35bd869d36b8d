# A last link among hundreds of silent addresses is found late

Status: open. It is found in time unless it has been silent for over an hour.

## Found by
A model testing [the reserve](k16-last-link-forgotten.md) on real agents.

## How it showed
A gateway that had a neighbor and missed nobody took 25 minutes over 200 silent addresses, of which one was the only link to the rest.

## Cause
It knocked on one every 10 s, to spare idle traffic.

## Fix
An address that is pushed out of the lost peers now gets a knock a minute for an hour, and for three minutes after a restart. Only then does it wait its turn in the reserve.

## Cost
About 5 kB for each such address. By calculation, 200 add 300 bytes a second for that hour.

## Not done
Keeping that pace for ever takes one line. But nothing leaves the reserve, so a fleet whose addresses change would in time idle at 2,900 bytes a second. That is more than a member of a shared channel has.

[A patch](../patches/r072-quick-pass-on-a-fast-link.patch) keeps it only on a link that is neither narrow nor shared. The marked test then passes, and its gateway idles at 242 bytes a second, against 64. That still grows with the reserve, past the bound of 400, so it is not merged.

## Test
`TestAGatewayThatMissesNobodyFindsALastLinkAmongHundredsWithinTheBoundOnRepair`. `TestALastLinkAmongHundredsIsFoundInTimeAfterHoursOfSilence` is marked to fail.
