package fleet

import (
	"encoding/json"
	"path/filepath"
	"sync"
	"time"

	"github.com/google/renameio/v2"
)

// NotesExtension is that of a file with Notes as JSON.
const NotesExtension = ".notes.json"

// Notes is what a player writes beside its part of the record, about itself.
type Notes struct {
	Writer string
	// Rejoined is nil for a player that was there at t=0.
	Rejoined *Rejoined `json:",omitempty"`

	// Gateways counts those running at the end, and Watched is how long costs were counted.
	Gateways int
	Watched  time.Duration
	// AgentCPU and AgentResidentBytes sum over the agent processes, if there are any.
	AgentCPU           time.Duration
	AgentResidentBytes int
	// OwnCPU and OwnResidentBytes are the player's: load, record and embedded gateways.
	OwnCPU           time.Duration
	OwnResidentBytes int
	// WorstLag is the longest that a request left after its time.
	WorstLag time.Duration
}

func (n Notes) save(dir string) error {
	return saveJSON(filepath.Join(dir, n.Writer+NotesExtension), n)
}

func saveJSON(path string, value any) error {
	content, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, content, 0o644)
}

// costs gathers the figures for a player's notes.
type costs struct {
	mu                 sync.Mutex
	since, ownCPUThen  time.Duration
	agentCPU, worstLag time.Duration
}

func (c *costs) begin(now time.Duration) { c.since, c.ownCPUThen = now, ownCost().CPU }

func (c *costs) addAgent(cpu time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.agentCPU += cpu
}

func (c *costs) noteLag(lag time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.worstLag = max(c.worstLag, lag)
}

func (p *Player) notes() Notes {
	own := ownCost()
	notes := Notes{
		Writer: p.name, Rejoined: p.rejoined, Watched: p.recorder.now() - p.costs.since,
		OwnCPU: own.CPU - p.costs.ownCPUThen, OwnResidentBytes: own.ResidentBytes,
	}
	for _, m := range p.members {
		if l := m.life.Load(); l != nil {
			l.mu.Lock()
			notes.Gateways++
			notes.AgentResidentBytes += l.sampled.cost.ResidentBytes
			l.mu.Unlock()
		}
	}
	p.costs.mu.Lock()
	defer p.costs.mu.Unlock()
	notes.AgentCPU, notes.WorstLag = p.costs.agentCPU, p.costs.worstLag
	return notes
}
