// Package peer holds the rules by which silence becomes a verdict, for one neighbor at a time.
// It sends nothing and knows of no other neighbor, so the rules can be tested alone.
package peer

// State is what a gateway believes of a neighbor.
type State uint8

// The states.
const (
	// Alive: it has missed no more tries than the link explains.
	Alive State = iota
	// Suspect: queries avoid it, and other gateways are asked to try it.
	Suspect
	// Presumed: its place is being filled, though it stays a neighbor.
	Presumed
	// Dead is the verdict: a living gateway within the promises would have been heard.
	Dead
	// Abandoned: it has been silent for long, but the fault may lie with this gateway's own link.
	Abandoned
	states
)

// Event is a reason to change state.
type Event uint8

// The events.
const (
	// Nothing has happened.
	Nothing Event = iota
	// Answered: it has echoed, or the question has been withdrawn.
	Answered
	// Missed: its first few tries went unanswered.
	Missed
	// Lingered: it stayed silent while others answered.
	Lingered
	// Condemned: it missed the closing tries too, which nothing excuses.
	Condemned
	// Expired: the longest wait is over, and nothing is proved.
	Expired
	events
)

// transitions gives the next state for each state and event.
var transitions = [states][events]State{
	//          Nothing, Answered, Missed, Lingered, Condemned, Expired
	Alive:     {Alive, Alive, Suspect, Presumed, Alive, Alive},
	Suspect:   {Suspect, Alive, Suspect, Presumed, Dead, Abandoned},
	Presumed:  {Presumed, Alive, Presumed, Presumed, Dead, Abandoned},
	Dead:      {Dead, Dead, Dead, Dead, Dead, Dead},
	Abandoned: {Abandoned, Abandoned, Abandoned, Abandoned, Abandoned, Abandoned},
}

// After returns the state that an event leads to.
func (s State) After(event Event) State { return transitions[s][event] }
