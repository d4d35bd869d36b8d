# `forward --from-now` lost outages, and later raised old alarms

Status: fixed.

## Found by

A model that [checked the history from outside](../independent-check-features.md), by reading the forwarder.

## How it showed

- If the target was down at the first run, an outage that began and ended before the forwarder's next try, or its restart, was never sent. With MQTT, any break in the first 15 s did the same.
- If the agent had been restarted before the first run, the next reset sent its whole history as news.

## Cause

The forwarder did not save which events it had left out. It saved only the last cursor, and only once the target had taken the reset.

## Fix

Before it sends anything, it saves how far each run of the agent had got, as if it had passed those events.

## Test

ways/forward/fromnow_test.go has both cases.
