package store

import (
	"fmt"

	"fernmoor.example/fernmoor/internal/protocol/gateway"
)

// The link file is one sealed line, with the rate that was last measured, in bytes a second.
const (
	linkName   = "link"
	linkFormat = "fernmoor link 1 %d\n"
)

// LoadRate returns the saved rate of the link, or 0 if the file is missing or damaged. The gateway then measures it again.
func (f *Folder) LoadRate() (rate int) {
	content, _ := f.read(linkName)
	content, sound := unseal(content)
	_, _ = fmt.Sscanf(content, linkFormat, &rate) // The comparison finds more than its error does.
	if !sound || content != fmt.Sprintf(linkFormat, rate) || rate < 0 || rate > gateway.MaxRate {
		return 0
	}
	return rate
}

// SaveRate replaces the saved rate of the link, atomically and durably.
func (f *Folder) SaveRate(rate int) error {
	return f.replace(linkName, seal(fmt.Sprintf(linkFormat, rate)))
}
