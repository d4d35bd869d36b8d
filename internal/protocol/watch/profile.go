package watch

import (
	"hash/crc32"
	"maps"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
	"fernmoor.example/fernmoor/internal/protocol/wire"
)

// A profile may change within a run. From then on each update has its digest, and a watcher that has another asks as if it knew no run.
// Release 0.6.1 takes a profile only with a new run. It is not shown one, since it would record a restart.

// digestOfProfile is never zero.
func digestOfProfile(profile []byte) uint32 { return max(crc32.ChecksumIEEE(profile), 1) }

// SetProfile replaces the profile. The subscribers hear of that as of any change.
func (p *Publisher) SetProfile(profile []byte) {
	p.profile, p.revised = profile, digestOfProfile(profile)
}

// lacksProfileOf reports whether an update names another profile than the one that is listed.
func (m *member) lacksProfileOf(update *wire.Update) bool {
	return update.Revised != 0 && update.Revised != digestOfProfile(m.profile.Bytes())
}

// takeProfile takes the one in an answer, before the rest. The answer leaves it out if the question has named the run.
func (w *Watcher) takeProfile(m *member, answer *wire.Update) (changed bool) {
	changed = answer.Run != m.run || m.lacksProfileOf(answer) && answer.Revised == digestOfProfile(answer.Profile)
	if changed {
		m.profile = w.members.profileNear(m.ID).Like(answer.Profile)
	}
	delete(w.outdated, m.ID)
	return changed
}

// askIfRevised has a member asked for its profile, if that has changed.
func (w *Watcher) askIfRevised(m *member, update *wire.Update) {
	if !m.lacksProfileOf(update) {
		return
	}
	if w.outdated == nil {
		w.outdated = map[skipplus.ID]bool{}
	}
	w.outdated[m.ID] = true
	w.scheduleAll(memberList{m})
}

// auditOutdated drops those that are no longer members.
func (w *Watcher) auditOutdated() {
	maps.DeleteFunc(w.outdated, func(id skipplus.ID, _ bool) bool { return w.members.find(id) == nil })
}

// knownRun is the run that a question names.
func (w *Watcher) knownRun(m *member) uint32 {
	if w.outdated[m.ID] {
		return 0
	}
	return m.run
}
