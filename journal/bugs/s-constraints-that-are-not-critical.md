# Constraints on directory names that are not critical are ignored

Status: impossible. A second reader accepted that only for a fleet that already runs under such a CA. A reload that adds one could refuse it, which has not been built.

## Found by
A model that listed the known bugs.

## How it showed
A gateway starts with a certificate whose subject its root excludes.

## Cause
[Only critical ones are read](../chains.md), which is how RFC 5280 has a CA write them.

## Fix
None. The manual demands only that *critical* constraints allow the subjects, and both earlier releases keep to that.

- **Run A:** A utility's CA has such a constraint, and has issued some gateways' certificates in spite of it. They run, and the fleet is upgraded.
- **Run B:** Somebody who may issue only within that constraint has made the same certificates.

The chains have the same bytes. In A those gateways must stay in through the rollout, and in B they must be kept out. A date would not tell them apart, since the issuer chooses that.

## Cost
None.

## Tried in vain
On paper: each gateway heeds the constraints unless its own chain breaks them. A fleet with two issuing CAs, of which only one breaks them, would split at its upgrade.

## Test
`TestConstraintsThatAreNotCriticalAreHeeded` is marked.
