# A leap of the timeline could undo a retirement

Status: fixed. [One form is left](n-rests-that-have-no-test.md). An echo that a queue has just delayed can still undo one that is made within that delay of the death, which lists the gateway as dark.

## Found by

The timeline's author.

## How it showed

Only in simulation. A sighting on no timeline, or on another, seemed later than a retirement whose age the leap had raised.

## Cause

Such a sighting was held against the age alone.

## Fix

A gateway that takes up a timeline dates its sightings on it. At a leap it moves them back by as much. And no age overrules a moment that the gateway can place by its own clock.

## Test

`TestNoAgeOverrulesTheTimeline` in protocol/register, which no longer waits until every sighting is on the timeline.
