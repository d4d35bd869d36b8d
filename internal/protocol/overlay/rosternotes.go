package overlay

// RosterNotes are what is known of a neighbor's roster. Package roster keeps them.
type RosterNotes struct {
	// Compared: its roster has matched this gateway's, or been pulled, or it was joining. Foreign: none of that, and it has shown no digest.
	Compared, Foreign bool
}
