package sim

import (
	"fmt"
	"time"
)

// progressPause is in wall time.
const progressPause = 10 * time.Second

// showProgress follows the world itself, and so covers the warm-up, and a caller that runs the world without the player.
func (p *Player) showProgress() {
	if p.options.Progress == nil {
		return
	}
	shownAt := time.Now()
	p.world.afterWindow = func() {
		if time.Since(shownAt) < progressPause {
			return
		}
		if shownAt = time.Now(); p.world.onMetered == nil {
			p.options.Progress(fmt.Sprintf("warmed up for %.1f s", p.Now().Seconds()))
		} else {
			p.options.Progress(fmt.Sprintf("simulated %.1f of %.0f s", p.Now().Seconds(), p.scenario.Length.Seconds()))
		}
	}
}
