# A rollback left a leaf down, and had a center list running leaves as dark

Status: fixed.

## Found by
A model that tested the operator's tools on real agents.

## How it showed
The package of 0.6.1 installed with exit 0. The agent then refused its settings, or denied every leaf.

## Cause
Nothing checked the manual's steps, and dpkg lets no installed package refuse its replacement.

## Fix
Before a downgrade, the package checks the settings, and looks for hosts in the data folder. If either would do harm, it leaves the file that makes the package of 0.6.1 refuse by itself. It then removes that file, and prints the true reason.

## Cost
The package of 0.6.1 first prints a next step that does not apply.

## Tried in vain
At first a retired host counted too. With no host left to take it off the list, the refusal never ended, as a second model found.

## Test
`TestPackages`, in `manual.sh`, and `TestARetiredHostKeepsNoFolderFromARollback`.
