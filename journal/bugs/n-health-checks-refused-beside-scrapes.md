# Beside many scrapes, health checks were refused

Status: fixed.

## Found by
A model that was given the fix to try and break, as a lead.

## How it showed
With 300 readers of `/metrics`, `/readyz` got 503 in 40 of 59 tries. It came from the first fix for K60.

## Cause
Requests were held back at the turnstile after they had taken their memory, so about 70 used it all up.

## Fix
A local request waits for one of 8 desks before it takes memory, and is not held back after that.

## Cost
None.

## Tried in vain
Freeing the desk at the first write left up to 205 of 900 refused. Only dropping the later waits: up to 84 of 900 were still refused, and 2 last gasps of 8 took over 100 ms.

## Test
`TestQuickRequestsWaitForTheirTurnBeforeTheyTakeMemory`.

## A third look
Another tester found that scrapes with `Connection: close` took no desk, so `/readyz` still got 503 in 19 of 78 tries. They take one too.
