# With certificates, unplugging a twin had the survivor's feeder refused for 27 s

Status: fixed.

## Found by
A model testing the core on real agents.

## How it showed
A copy of a gateway started, yielded and was killed. Ranges of the feeder were `retry`, with no `conflict`.

## Cause
The survivor names its twin for 30 s. Each origin held the whole word until the twin had signed for its address, which a dead one cannot.

## Fix
The survivor fetches that signature while the twin runs, and passes it on. A twin that nobody can prove is left out of the word, once all demands have failed. The first case now takes 0.2 s.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestATwinThatIsGoneHoldsUpNoAnswerAboutTheSurvivor`.
