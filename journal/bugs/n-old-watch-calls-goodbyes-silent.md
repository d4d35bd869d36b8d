# With certificates, an old watch called clean stops silent

Status: fixed.

## Found by
A model testing the core, by reading. It was then shown in the simulator, and not on real agents.

## How it showed
After two calm hours, the clean stop of a watched gateway that was no neighbor came as `silent`.

## Cause
Keys that go unused for an hour or two are dropped. A calm member proves nothing, and nobody is asked for the key to a goodbye.

## Fix
Each time that the keys age, those of the watched count as used.

## Cost
A watcher keeps its members' keys for as long as it watches, and passes over its list once an hour. That pass was not timed.

## Tried in vain
Nothing.

## Test
`TestAWatchWithCertificatesKnowsAGoodbyeAfterCalmHours`.
