# The forwarder stayed with a webhook's old address

Status: fixed.

## Found by
A model testing the connectors.

## How it showed
The webhook's name was moved to a second server. The first stayed up as a standby, and answered 503 on a connection that it kept open. Nothing more was delivered.

## Cause
Each try used the open connection, so the name was never looked up again.

## Fix
After any failure the forwarder closes its connection.

## Cost
A handshake for each try that follows a failure.

## Tried in vain
Nothing.

## Test
`TestAWebhookThatRefusesIsTriedOnANewConnection` in ways/forward.
