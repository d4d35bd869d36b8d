package agent

import (
	"slices"
	"time"

	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

// aboutFiles are the warnings that come from here.
var aboutFiles = []base.WarningCode{node.WarnExposedSecret, node.WarnBadFile, node.WarnTLSExpiry}

// trouble is a warning about a file, and the row that the file belongs to.
type trouble struct {
	base.Warning
	row int
}

func (s *secrets) noteTroubles() {
	var found []trouble
	for _, file := range s.files {
		if file.exposed {
			found = append(found, trouble{base.Warning{Code: node.WarnExposedSecret}, file.row})
		}
		if file.complaint != "" && file.apply != nil {
			found = append(found, trouble{base.Warning{Code: node.WarnBadFile}, file.row})
		}
	}
	inUse := s.chain.Load()
	if inUse != nil && inUse.needsRenewal(time.Now()) {
		found = append(found, trouble{Warning: base.Warning{Code: node.WarnTLSExpiry}})
	}
	s.troubled.Store(&found)
}

// troublesOf returns the warnings about the whole agent's files, and about those of one row.
func (s *secrets) troublesOf(row int) (warnings []base.Warning) {
	if s.badInventory.Load() {
		warnings = append(warnings, base.Warning{Code: node.WarnBadFile})
	}
	for _, t := range *s.troubled.Load() {
		if (t.row == 0 || t.row == row) && !slices.Contains(warnings, t.Warning) {
			warnings = append(warnings, t.Warning)
		}
	}
	return warnings
}
