# A link-local address for clients on a missing interface ended the agent

Status: fixed.

## Found by

A model testing addresses.

## How it showed

A new agent exited 4. By test, a port also stayed dead once its adapter had been plugged in again.

## Cause

Any failure to bind counted as a port in use. A socket is bound to an interface's index, and Go remembers the old one for a name.

## Fix

A missing interface is waited for, and the port is opened again when its index changes.

## Test

`TestAddressesForClientsFollowTheirInterface`.
