# A reloaded host kept a key that followed from its old private key

Status: fixed.

## Found by
A model that reviewed the code.

## How it showed
In the simulator, the holder of a host's old credentials read a leaf's datagrams long after the host had reloaded new ones.

## Cause
The reload kept the host's exchange key on purpose, since the host could otherwise call no leaf until that had spoken.

## Fix
A new certificate brings a new exchange key. The host calls a leaf under the old key until it speaks, then offers the new badge, and takes either key. After the first datagram under the new one, or eight offers, the old one is dead. Leaves of the preview of 0.7.0 follow this too.

## Cost
One badge for each leaf and reload, as at a host's restart.

## Tried in vain
At first a leaf answered the offer with its whole chain. The host kept those pieces, and took them for the leaf's next certificate, which then took 3 s longer. Both sides now drop pieces that they do not need.

## Test
`TestAHostsOldPrivateKeyOpensNothingSoonAfterAReload`.
