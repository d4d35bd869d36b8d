# Two quick restarts at new addresses gave a false conflict

Status: fixed.

## Found by
A model that tried earlier leads on real agents.

## How it showed
A gateway crashed, ran for 0.5 s at a second address, and started at a third. Lookups were refused as a conflict for 22 to 27 s, for 13 of 91 gateways.

## Cause
Two runs overlap only if one is heard both before and after the other. The neighbor checked that the holder's run was the one in its table, which may have changed since the rival's echo.

## Fix
A rival is noted with the run that held its id when it echoed. An echo of any other run has the rival echo again. The first case now has 0 of 30.

## Cost
One more round trip before a true twin of a restarted gateway is named.

## Tried in vain
Nothing.

## Test
`TestARivalOfAnEarlierRunIsNoTwinOfTheNext`.
