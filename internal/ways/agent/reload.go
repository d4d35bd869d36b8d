package agent

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/runtime/authority"
	"fernmoor.example/fernmoor/internal/ways/config"
)

// settleTries pauses are how long a reload waits for files that keep changing.
const settleTries = 30

// checksAtOnce lets the waits for neighbors and hosts overlap.
const checksAtOnce = 16

var errBeingWritten = errors.New("the settings or credentials are still being written")

// reloader follows the config file, the file of gateways and their credentials. It takes a change only when asked,
// since half of a file may be a valid one. But it warns of any, as the next start would find it.
type reloader struct {
	agent *agent
	// started are the settings of the start.
	started *config.Settings
	inUse   map[*member]*reloadable
	// paths are those of the last reading.
	paths  []string
	stamps stamps
	// refusal is why the last reload changed nothing, for as long as the files stay the same.
	refusal         error
	refusedVersions []int64
	state           atomic.Pointer[fernmoor.Reload]
}

// reloadable is what one gateway runs with.
type reloadable struct {
	config.Gateway
	// key is there only to have its mode checked.
	key secretFile
}

func (r *reloader) begin(a *agent, settings *config.Settings) {
	r.agent, r.started, r.inUse = a, settings, map[*member]*reloadable{}
	var gateways []config.Gateway
	for _, m := range a.members {
		r.inUse[m] = &reloadable{Gateway: m.Gateway, key: secretFile{what: "gateway's identity"}}
		gateways = append(gateways, m.Gateway)
	}
	r.paths = pathsOf(settings, gateways)
	r.checkModes()
}

func pathsOf(settings *config.Settings, gateways []config.Gateway) []string {
	paths := []string{settings.File, settings.GatewaysFile}
	for _, g := range gateways {
		for _, name := range [...]string{authority.TrustFile, authority.CertificateFile, authority.KeyFile} {
			if g.CredentialsDir != "" {
				paths = append(paths, filepath.Join(g.CredentialsDir, name))
			}
		}
	}
	return slices.DeleteFunc(paths, func(path string) bool { return path == "" })
}

func (r *reloader) follow(ctx context.Context, reloads, looks <-chan struct{}) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-reloads:
			r.reload()
		case <-looks:
			r.look()
		}
	}
}

// look reads the files if they have changed, or were bad. Trouble may end without any of them being touched.
func (r *reloader) look() {
	touched := !r.stamps.untouched(r.paths)
	if touched || r.loose() {
		r.checkModes()
	}
	before := r.state.Load()
	if len(r.paths) == 0 || !touched && before.Error == "" {
		return
	}
	found, err := r.readSettled()
	if errors.Is(err, errBeingWritten) {
		return
	}
	if err == nil && slices.Equal(versionsOf(r.paths), r.refusedVersions) {
		err = r.refusal
	}
	switch now := r.publish(found, err); {
	case now.Error != "" && now.Error != before.Error:
		r.agent.log.Error("the files have an error, so a reload or a start would fail", "error", err)
	case len(notInUse(now)) > 0 && !slices.Equal(notInUse(now), notInUse(before)):
		r.agent.log.Warn("the files have changes that are not in use", "need_reload", now.Waiting, "need_restart", now.NeedsRestart)
	}
}

func notInUse(state *fernmoor.Reload) []string {
	return slices.Concat(state.Waiting, state.NeedsRestart)
}

// reload changes every gateway, or none.
func (r *reloader) reload() {
	found, err := r.readSettled()
	for try := 1; errors.Is(err, errBeingWritten) && try < settleTries; try++ {
		found, err = r.readSettled()
	}
	if r.refusal = nil; err == nil {
		err = r.take(found)
		r.refusal, r.refusedVersions = err, versionsOf(r.paths)
	}
	if err != nil {
		r.publish(found, err)
		r.agent.log.Error("cannot reload, so the old settings and credentials stay in use", "error", err)
		return
	}
	changed := found.Waiting
	found.Time, found.Waiting = time.Now(), nil
	r.checkModes()
	r.publish(found, nil)
	r.agent.log.Info("reloaded the settings", "changed", changed)
	if len(found.NeedsRestart) > 0 {
		r.agent.log.Warn("some settings were not taken, since they need a restart", "settings", found.NeedsRestart)
	}
	if len(found.Overridden) > 0 {
		r.agent.log.Warn("some settings were not taken, since a flag or a variable overrides the config file", "settings", found.Overridden)
	}
}

func (r *reloader) take(found reading) error {
	members := r.agent.members
	changes, refusals := make([]func(), len(members)), make([]error, len(members))
	var checks errgroup.Group
	checks.SetLimit(checksAtOnce)
	for i, m := range members {
		checks.Go(func() (err error) {
			changes[i], err = m.node.CheckReload(found.wanted[m].Node)
			refusals[i] = r.started.Blame(m.Gateway, err)
			return err
		})
	}
	if checks.Wait() != nil {
		return cmp.Or(refusals...) // The first row's, whichever has come first.
	}
	for i, m := range r.agent.members {
		changes[i]()
		r.inUse[m].Gateway = found.wanted[m]
	}
	return nil
}

func (r *reloader) publish(found reading, err error) *fernmoor.Reload {
	state, before := found.Reload, r.state.Load()
	if state.Time.IsZero() {
		state.Time = before.Time
	}
	if err != nil {
		state.Error = err.Error()
	}
	r.state.Store(&state)
	return &state
}

func (r *reloader) checkModes() {
	for m, g := range r.inUse {
		if g.CredentialsDir != "" {
			g.key.paths = []string{filepath.Join(g.CredentialsDir, authority.KeyFile)}
			g.key.checkMode(r.agent.log)
			m.keyExposed.Store(g.key.exposed)
		}
	}
}

// loose reports whether only a folder's mode may keep others from a private key.
func (r *reloader) loose() bool {
	for _, g := range r.inUse {
		if g.key.loose {
			return true
		}
	}
	return false
}
