# A leap of the timeline could undo a retirement

Status: fixed.

## Found by

The timeline's author.

## How it showed

Only in simulation. A sighting on no timeline, or on another, seemed later than a retirement whose age the leap had raised. And an echo that a queue had delayed undid a retirement that was made just after its sender's death.

## Cause

Such a sighting was held against the age alone. An echo was dated by the usual round trip.

## Fix

A gateway that takes up a timeline dates its sightings on it. At a leap it moves them back by as much. And no age overrules a moment that the gateway can place by its own clock. An echo counts from when it was asked for.

## Test

`TestNoAgeOverrulesTheTimeline` in protocol/register, which no longer waits until every sighting is on the timeline, and `TestAnEchoThatAQueueHasDelayedUndoesNoRetirement`.
