# Inquests into running gateways fill the only way across a block

Status: fixed.

## Found by
Two models, tracing a blocked district and a fleet with two hubs in the simulator.

## How it showed
With hardly any requests, one end of a pair spent 100 of its 320 datagrams a second on tries of gateways that ran. A quarter of the attempts were refused.

## Cause
An answer only deleted the inquest. The next question began another, with its quick first tries, and nobody told those who asked.

## Fix
A gateway that has answered gets no inquest for 5 s, and whoever asks is told that it runs.

## Cost
One that dies within 5 s of such an answer has its inquest begin up to 10 s later, since each asker's 5 s begin when it is told. The Inquest has a new flag.

## Test
`TestAGatewayThatHasAnsweredAnInquestIsNotTriedForEachNewQuestion`.
