package timing

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"fernmoor.example/fernmoor/internal/lab/run/vitals"
)

const (
	half, most = 0.5, 0.9
	// lastShown machines are named in each phase.
	lastShown = 5
)

// String returns the table as Markdown.
func (t *Table) String() string {
	var text strings.Builder
	for _, p := range t.phases {
		if len(p.works) > 0 {
			fmt.Fprintf(&text, "## %s, from %g s to %g s\n\n%s\n%s\n%s\n", p.Name, p.From.Seconds(), p.To.Seconds(), p.steps(), p.cores(), t.lastOnes(p))
		}
	}
	return text.String()
}

// quantile returns the first of some sorted values that a share of them do not pass.
func quantile[T any](sorted []T, share float64) T {
	return sorted[int(math.Ceil(share*float64(len(sorted))))-1]
}

func (p phase) steps() string {
	text := "| Seconds until the last of a machine's | Machines | Count | Half | 90% | Last |\n|---|---|---|---|---|---|\n"
	for s, name := range stepNames {
		var ends []time.Duration
		count := 0
		for _, w := range p.works {
			if w.count[s] > 0 {
				ends, count = append(ends, w.lastAt[s]), count+w.count[s]
			}
		}
		if slices.Sort(ends); count > 0 {
			text += fmt.Sprintf("| %s | %d | %d | %.1f | %.1f | %.1f |\n", name, len(ends), count,
				quantile(ends, half).Seconds(), quantile(ends, most).Seconds(), quantile(ends, 1).Seconds())
		}
	}
	return text
}

// shares are means over some seconds: percentages of the cores' time, and datagrams a second.
type shares struct{ busy, computing, inKernel, stolen, onDisk, sent float64 }

// sharesOf covers the seconds from the phase's start until a time after it.
func (p phase) sharesOf(until time.Duration, machines ...*Machine) (s shares) {
	var seconds []vitals.Second
	from, to := int(p.From/time.Second), int((p.From+until)/time.Second)+1
	for _, m := range machines {
		seconds = append(seconds, m.Chart[min(from, len(m.Chart)):min(to, len(m.Chart))]...)
	}
	mean := func(value int) float64 { return float64(value) / float64(len(seconds)) }
	for _, second := range seconds {
		s.busy, s.stolen, s.onDisk = s.busy+mean(second.Busy), s.stolen+mean(second.Stolen), s.onDisk+mean(second.OnDisk)
		s.computing, s.inKernel, s.sent = s.computing+mean(second.Computing), s.inKernel+mean(second.InKernel), s.sent+mean(second.Sent)
	}
	return s
}

func (p phase) cores() string {
	var machines []*Machine
	for _, w := range p.works {
		machines = append(machines, w.machine)
	}
	until := quantile(p.works, most).repairedAt()
	s := p.sharesOf(until, machines...)
	return fmt.Sprintf("Until 90%% were repaired, after %.1f s, their cores spent these percentages of the time. Each machine sent %.0f datagrams a second.\n\n", until.Seconds(), s.sent) +
		"| Computing | In the kernel | Other processes | Withheld by the host | On disk | Idle |\n|---|---|---|---|---|---|\n" +
		fmt.Sprintf("| %.0f | %.0f | %.0f | %.0f | %.0f | %.0f |\n", s.computing, s.inKernel, max(s.busy-s.computing-s.inKernel, 0), s.stolen, s.onDisk, 100-s.busy-s.stolen-s.onDisk)
}

func (t *Table) lastOnes(p phase) string {
	text := "| Machine | Repaired, s | Changes of tables | Busy; withheld, % | Its last change was about a gateway on | Busy; withheld there, % |\n|---|---|---|---|---|---|\n"
	text += t.row(p, quantile(p.works, half), ", the median")
	for _, w := range p.works[max(len(p.works)-lastShown, 0):] {
		text += t.row(p, w, "")
	}
	return text
}

func (t *Table) row(p phase, w work, remark string) string {
	load := func(m *Machine) string {
		s := p.sharesOf(w.repairedAt(), m)
		return fmt.Sprintf("%.0f; %.0f", s.busy, s.stolen)
	}
	peerName, peerLoad := "", ""
	if home := t.homes[w.lastPeer]; home != nil {
		peerName, peerLoad = home.Name, load(home)
	}
	return fmt.Sprintf("| %s%s | %.1f | %d | %s | %s | %s |\n", w.machine.Name, remark, w.repairedAt().Seconds(), w.count[tables], load(w.machine), peerName, peerLoad)
}
