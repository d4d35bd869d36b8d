# `peer_removed` can outlast a reinstall, and without ICMP hide a switched gateway

Status: fixed. The side-by-side upgrade is gone.

## Found by

A tester of the operator's tools, on real agents.

## How it showed

Two gateways purged `fernmoor-next` and installed it again. Three others went on warning. One of the two switched, and while its port was blocked another purge passed. It then denied the purged gateway.

## Cause

[The warning](n-switch-passes-a-purged-gateway.md) ends only when the peer is a neighbor again, which a neighbor of the moment never is. Any such word turned the trial of ports off.

## Fix

In part. The ports are always tried. Word of a removal excuses a silent one only if an unused port of that gateway is silent too. The outdated warning stays until the switch.

## Cost

Without ICMP, each listing of a later purge takes 6 s more.

## Tried in vain

Nothing.

## Test

`TestOutdatedWordOfARemovalHidesNoGatewayBehindAFirewall` in ways/upgrade, whose case without ICMP is expected to fail.
