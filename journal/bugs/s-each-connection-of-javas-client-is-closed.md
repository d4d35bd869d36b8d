# Java's standard client got a new connection for each lookup

Status: fixed.

## Found by
A model testing field conditions.

## How it showed
A GET with `Content-Length: 0`, or any `Connection` header but `keep-alive`, ended its connection: 50 of 50 with Java 17. A connection that had sent nothing was closed after 10 s, where the manual says 2 minutes. A pipeline that mixed lookups and `/readyz` got 503 at an idle agent.

## Cause
The door took any such header as a sign that it could not tell where the request ends. It began the time for a head before the first byte. And it counted a request's wait for its own connection's earlier answer as a backlog.

## Fix
An empty body keeps the connection, as does any option but `close`. A folded header ends it. The time for a head begins with the head, and that wait is no backlog.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestFormsOfRequest`, `TestAConnectionThatHasSentNothingYetIsIdle` and `TestWaitingForItsOwnEarlierAnswerIsNoBacklog`.
