# With two agents, a complete outage list had an outdated date, or lacked a gateway

Status: fixed.

## Found by

A model testing the operator's tools.

## How it showed

A gateway said goodbye, returned and crashed while one agent's link was out and the other was stopped. Together they gave the goodbye as its witnessed death. And one that was installed and died beyond a cut was left out, though the agent there listed it.

## Cause

Dates came from all records, however old. The list came only from the best ones.

## Fix

An account from an agent that is stale or cut off stands only if it was watched past the date that a better one gives. Otherwise it is widened to that date, as after a gap, and `first` keeps what it saw. The dark of an agent that is cut off are listed too, unless some agent reaches them.

## Cost

While one agent is cut off, `outage` lists the range that it has lost. If that fails, the outage is not complete.

## Tried in vain

Leaving such an account out. That lost a goodbye which only the agent beyond a cut had heard.

## Test

`TestARecordThatIsOutOfDateDatesOnlyWhatItWatched` and `TestAGatewayThatCameAndWentBeyondACutIsDark` in client.
