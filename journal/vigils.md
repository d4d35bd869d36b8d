# Who times the hold-down

This design was last in 8ef3dc8. [Tenure](tenure.md) replaced it.

## Problem

The chaos search refused absent ids for 10 s in 105 of 6,000 clean runs, and four of the seeds were in the test suite. A trace of every change of a claim showed one cause.
The [hold-down](earned-not-found.md) was timed by one run of one gateway, and started anew whenever that restarted, its adjacent neighbor changed, or any other neighbor was in trouble.
With a fault every second nobody saw 4 s of calm. We had already added three exceptions: a quarter of the time if the other end had a claim, 16 s if the trouble was elsewhere, and 4 s if a search had found no survivor.

## Options

| Option | Result | Verdict |
|---|---|---|
| A fourth exception: run the search with no claim too | By the traces it mends two seeds of the four | Not built |
| Prove a gap empty from old neighbors whose ranges cover every prefix of bits | In one trace only one gateway was old, and its ranges did not cover the gap | Not built |
| Time the stretch, not the gateway: a *vigil* is a bound and an age, and adjacent neighbors exchange them | 4 of 6,000 | Kept, and the three exceptions deleted |

## The rules

- A gateway watches the gap to its nearest neighbor that is not presumed dead, if it or a neighbor is acknowledged. A claim counts as a vigil of any age.
- It takes up the adjacent neighbor's vigils: those that reach it, and those beyond that neighbor, for when that one goes. A neighbor that goes without a verdict takes those with it.
- An acknowledged gateway that turns up inside a vigil ends it, since other survivors may follow. A joiner does not. A vigil passes over three joiners at most, and never over two acknowledged gateways.
- A gap is claimed when its vigil is a hold-down old, and it has had a quarter of that with the same far end and no candidate inside.

## What it costs

A flank claims sooner, so a survivor has less time. We feared for the margin, which an earlier run had put at 1.5 s. Two new plots kill a district and every neighbor of one survivor, in the middle of
the line and at its end. Neither denied it in 150 seeds.

Starting the vigil at the verdicts was a wrong first guess. In a partition the crowd fills the flank's link, and its last verdict came after 4.7 s. Starting at the presumption took
storm p99 in `partition` at 12,000 (seed 3201) from 10 s to 7.7 s.
