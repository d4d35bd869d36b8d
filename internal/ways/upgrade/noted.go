package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"
	"time"

	"fernmoor.example/fernmoor"
)

// notedFile lists the old fleet as it was when fernmoor-next was installed. That fleet forgets a gateway at its goodbye,
// so one that is rebooting, and has yet to get the new agent, would otherwise be in no list.
const notedFile = "old-fleet"

const (
	// If the fleet could not be seen then, the file has a line with this word, and later with the Unix time of the first listing too.
	unlisted, listedLate = "unlisted", "unlisted-until-%d"
	// rebootTakes lies between that listing and the switch.
	rebootTakes = 2 * time.Minute
)

// NoteOldFleet adds the gateways that the old agent knows now to those that later steps expect. It fails unless those are all.
func (g *Gateway) NoteOldFleet(ctx context.Context) error { return g.note(ctx, "") }

// note writes a remark with the ids, if the fleet is whole.
func (g *Gateway) note(ctx context.Context, remark string) error {
	agents, err := g.Agents()
	if err != nil {
		return err
	}
	defer agents.Close()
	old, err := list(ctx, agents.Old, fernmoor.Prefix(0, 0), func(fernmoor.Peer) {})
	if err == nil && !old.Whole() {
		err = errors.New("the old agent is stopped, or reaches nobody or under half of its fleet")
	}
	if err != nil {
		remark = unlisted
	}
	var text strings.Builder
	for _, id := range union(agents.noted, old.Running, old.Off) {
		fmt.Fprintln(&text, id)
	}
	if remark != "" {
		fmt.Fprintln(&text, remark)
	}
	return errors.Join(err, g.mark(notedFile, text.String()))
}

// requireNoted makes up for a fleet that could not be listed. A gateway that is rebooting at one listing is back for the next.
func (g *Gateway) requireNoted(ctx context.Context) error {
	_, remark, err := g.noted()
	if err != nil || remark == "" {
		return err
	}
	at := time.Now().Unix()
	if remark == unlisted {
		err = g.note(ctx, fmt.Sprintf(listedLate, at))
	} else {
		_, err = fmt.Sscanf(remark, listedLate, &at)
	}
	if left := rebootTakes - time.Since(time.Unix(at, 0)).Abs(); err == nil && left > 0 {
		return fmt.Errorf("the old fleet was out of sight when fernmoor-next was installed, so a gateway that is rebooting could be overlooked: "+
			"repeat this in %s (--skip-off goes on)", left.Round(time.Second))
	}
	return err
}

// noted returns the ids in order.
func (g *Gateway) noted() (ids []fernmoor.ID, remark string, err error) {
	path := stageFile(g.Settings.File, notedFile)
	text, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, "", err
	}
	for word := range strings.FieldsSeq(string(text)) {
		if strings.HasPrefix(word, unlisted) {
			remark = word
			continue
		}
		id, err := fernmoor.ParseID(word)
		if err != nil {
			return nil, "", fmt.Errorf("%s: %w", path, err)
		}
		ids = append(ids, id)
	}
	return union(ids), remark, nil
}
