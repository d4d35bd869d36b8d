package contact

import (
	"fmt"
	"strings"

	"fernmoor.example/fernmoor/internal/protocol/coretest"
)

// Describe writes the candidates, with the duty and state of each.
func (c *Contacts) Describe() string {
	duties := [...]string{"rumor", "caller", "passing", "hearsay", "held"}
	names := [states]string{"surplus", "runner-up", "chosen", "screened", "offered", "rival", "lost", "spared"}
	var words []string
	for _, k := range c.candidates.active {
		words = append(words, fmt.Sprintf("%s %s %s", coretest.Name(k.Pointer), duties[k.duty], names[k.state]))
	}
	for _, k := range c.candidates.lost {
		words = append(words, fmt.Sprintf("%s %s", coretest.Name(k.Pointer), names[k.state]))
	}
	return "[" + strings.Join(words, ", ") + "]"
}

// SeedCount returns the number of seeds.
func (c *Contacts) SeedCount() int { return len(c.candidates.seeds) }
