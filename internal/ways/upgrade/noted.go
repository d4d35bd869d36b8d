package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"fernmoor.example/fernmoor"
)

// notedFile lists the old fleet as it was when fernmoor-next was installed. That fleet forgets a gateway at its goodbye,
// so one that is rebooting, and has yet to get the new agent, would otherwise be in no list.
const notedFile = "old-fleet"

// NoteOldFleet adds the gateways that the old agent knows now to those that later steps expect.
func (g *Gateway) NoteOldFleet(ctx context.Context) error {
	agents, err := g.Agents()
	if err != nil {
		return err
	}
	defer agents.Close()
	old, err := list(ctx, agents.Old, fernmoor.Prefix(0, 0), func(fernmoor.Peer) {})
	if err != nil {
		return err
	}
	var text strings.Builder
	for _, id := range union(agents.noted, old.Running, old.Off) {
		fmt.Fprintln(&text, id)
	}
	return g.mark(notedFile, text.String())
}

// noted returns the ids in order.
func (g *Gateway) noted() (ids []fernmoor.ID, err error) {
	path := stageFile(g.Settings.File, notedFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for word := range strings.FieldsSeq(string(text)) {
		id, err := fernmoor.ParseID(word)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		ids = append(ids, id)
	}
	return union(ids), nil
}
