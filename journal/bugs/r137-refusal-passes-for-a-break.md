# A broker's refusal passed for a broken connection

Status: fixed.

## Found by
A model testing the forwarder.

## How it showed
A quota, a size limit or a breaking link stopped forwarding for good, and flooded the broker.

## Cause
Each refusal went back to the safe place, and each repeat cleared the pause.

## Fix
Any PUBACK but success holds that one message. A stated size limit is kept to. A broker that hangs up over the rate gets pauses, and one that always hangs up at one message has those before it kept first.

## Cost
A topic with no subscriber holds the forwarder up. A long backlog needs connections that last over 15 s.

## Test
`TestOnlyTheRefusedMessageIsSentAgain`, `TestABrokerThatHangsUpOverItsQuotaGetsEverything`, `TestAMessageThatIsTooLargeNeitherFloodsNorIsSkipped`.
