# `fernmoor_requests_total` counted a watch's own searches

Status: fixed.

## Found by

A tester of the operator's tools.

## How it showed

The metric grew with no request, which bears on the alert for retries.

## Cause

Answers were counted before those of watches were told apart.

## Fix

They are counted after. The check for a firewall has its own count, which still takes in both.

## Cost

None.

## Test

`TestAWatchsOwnSearchesAreNoRequestsOfClients` in lab/run/sim.
