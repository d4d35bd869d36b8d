# `find` denied names with letters such as ø and ł

Status: fixed.

## Found by
Two models, which tested clients and field conditions.

## How it showed
`find Sondre` said that no gateway has that, beside one named Søndre.

## Cause
Only accents that Unicode takes apart were dropped.

## Fix
A table spells the other Latin letters, and more quotes and the minus sign count as the plain ones.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestTextsThatReadAlikeFoldAlike`.
