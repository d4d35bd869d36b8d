# The page denied names that its agent knew, or was about to

Status: fixed.

## Found by
A model using the status page against real agents.

## How it showed
1. An agent with a picture of one feeder said "No feeder called … is known here" of that feeder.
2. A name that was opened just as the agent started got the same, for good.
3. A name with a slash, such as "Quarry 11/33kV", got only "not a hex digit" until a picture had shown it.

## Cause
The page took names only from a watch of the whole fleet, never asked again after an error, and read any text with a slash as a prefix.

## Fix
It also looks in narrower watches. It asks again every 5 s while a name is unknown and it has not seen the whole fleet. A text with a word in it may be a name.

## Cost
A request for each range that is watched, until the name is found. Four of them may be passing watches, which are then kept as pictures.

## Tried in vain
Nothing.

## Test
`TestANameIsFoundInANarrowPictureThatTheAgentKeeps` and `TestANameThatIsAskedForBeforeThePictureHasBegunIsFoundLater` in ways/statuspage.
