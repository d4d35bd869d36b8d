# Dates that were false were stated as fact

Status: fixed.

## Found by

Three models, testing the outage record, the operator's tools, and leads.

## How it showed

1. Where the boot id repeats, a death moved 30 days ahead.
2. On the large side of a cut, a death long after it was "silent at" the cut.
3. With two agents, the one that was cut off dated a death by its cut.
4. After its agent's restart, the client gave an earlier bound that lay after the death.
5. A heal marked gateways that nobody watched as checked and dark.

## Cause

Each took a time in which the gateway could not be seen for one in which it could.

## Fix

1. A record from the future of the steady clock is of another boot. If the new boot has run longer, it looks like a step ahead, which widens dates: see [K11](k11-dates-after-a-standstill-or-heal.md).
2. A silent gateway that returns in the same run shows that there was a cut. Those that fell silent within 30 s of it get a date that runs to 40 s after its return, and keep `first`.
3. If an agent is cut off, or reaches what another has lost, a silence is dated up to the latest that any agent gives.
4. The client allows the same 30 s as the ledger.
5. A heal moves only the dates of gateways that a watch vouches for. The next watch does the rest.

## Cost

A silent death within 30 s of another gateway's fade is dated "between".
To one agent, a gateway that is cut off alone, or with none that outlives the cut, looks just like one that died. So "silent at" says when it was lost from sight, and the manual says so. The same holds for a dark one that returns and dies again beyond a cut, seen from the large side.

## Tried in vain

One growing window of time for all heals that overlap. Fades that never end would have widened all dates for good, and the file lagged behind it. Each gateway now has its own end, which the file gets in advance.

## Test

`TestADateStaysWhereTwoBootsHaveOneID` and `TestNoDateRestsOnATimeInWhichTheGatewayCouldNotBeSeen` in runtime/ledger, and `TestADeathHasTheDateOfTheLastAgentToLoseIt` in client.
The random play now has cuts. It lets a `first` sighting be of a cut, and so a date in a record that is not live and was last checked within 30 s of the heal.
