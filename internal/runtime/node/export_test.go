package node

// IsLocal lets tests take an address from the machine.
var IsLocal = &isLocal

// SteadyRun lets tests shorten the wait for the end of a crash loop.
var SteadyRun = &steadyRun

// TimeOfDay lets tests set the clock of the nodes that they start.
var TimeOfDay = &timeOfDay
