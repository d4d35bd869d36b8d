package agent

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// aboutFiles are the warnings that come from here.
var aboutFiles = []base.WarningCode{node.WarnExposedSecret, node.WarnBadFile, node.WarnTLSExpiry, node.WarnNotReloaded}

func (s *secrets) noteTroubles() {
	var found []base.WarningCode
	for _, file := range s.files {
		if file.exposed {
			found = append(found, node.WarnExposedSecret)
		}
		if file.complaint != "" {
			found = append(found, node.WarnBadFile)
		}
	}
	inUse := s.chain.Load()
	if inUse != nil && inUse.needsRenewal(time.Now()) {
		found = append(found, node.WarnTLSExpiry)
	}
	s.troubled.Store(&found)
}

// troublesOf returns the warnings about the whole agent's files, and about one gateway's private key.
func (a *agent) troublesOf(m *member) (warnings []base.Warning) {
	files, ofSecrets := a.reloader.state.Load(), *a.secrets.troubled.Load()
	settingsWait := files.Error == "" && len(notInUse(files)) > 0
	inventoryWaits := !a.inventory.bad.Load() && a.inventory.outdated.Load()
	holds := map[base.WarningCode]bool{
		node.WarnExposedSecret: m.keyExposed.Load(),
		node.WarnBadFile:       a.inventory.bad.Load() || files.Error != "",
		node.WarnNotReloaded:   settingsWait || inventoryWaits,
	}
	for _, code := range aboutFiles {
		if holds[code] || slices.Contains(ofSecrets, code) {
			warnings = append(warnings, base.Warning{Code: code})
		}
	}
	return warnings
}
