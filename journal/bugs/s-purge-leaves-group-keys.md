# A purge left group keys in a linked data folder

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
The folders of the rows of `--gateways` stayed. Also, removing the package deleted `/etc/fernmoor` if that was a link, and the next install wrote blank settings.

## Cause
The purge knew only the files at the top. And dpkg removes a link that stands for one of a package's folders.

## Fix
The purge goes into each folder that is named by an id. A removal puts the link back.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestPackages`, in `conventions.sh`, and `TestAPurgeKnowsEveryFile`.
