# Requests within the manual's limits were refused as overloaded

Status: fixed.

## Found by
Two models, which tested clients and stress.

## How it showed
At an idle center: `/v1/events?down_after=` never got past 17,700 dark. Followers that had once held a storm kept 78 of 100 watches out. One fleet status kept out a second, and a batch. A page of `find` of over 2,000 was always refused. A full batch was refused just after one that was too large.

## Cause
A center scaled only the memory for lookups. A follower paid for the most that it had ever held, and a status for 60,000 gateways whatever its range. `find` was charged for its limit, in the class for health checks. Memory was given back only after the client had the answer.

## Fix
A center scales every class that grows with its clients. A request pays for what it holds now: its downs, the gateways of its range, the matches that it has. All of that is given back when its handler returns.

## Cost
A center's clients can hold up to 330 MiB in these classes, in place of 127. An ordinary agent's can hold 2 MiB more. With certificates, a report on the fleet holds about a third more than it is charged while it is being sent.

An agent with the default budget still holds only about 17,700 downs for `down_after`, and fewer beside a wide picture. Its refusal now says to ask a center.

## Tried in vain
Nothing.

## Test
`internal/ways/api/limits_test.go` makes each request of openapi.json at its stated maximum through a real door, and fails for a path that it does not try.
