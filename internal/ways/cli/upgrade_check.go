package cli

import (
	"cmp"
	"fmt"
	"io"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/ways/upgrade"
)

// upgradeReport is what 'upgrade check' says.
type upgradeReport struct {
	Old         int           `json:"old"`
	New         int           `json:"new"`
	WithoutNew  []fernmoor.ID `json:"without_new,omitempty"`
	WithoutOld  []fernmoor.ID `json:"without_old,omitempty"`
	NotSwitched []fernmoor.ID `json:"not_switched,omitempty"`
	NotFinished []fernmoor.ID `json:"not_finished,omitempty"`
	Off         []fernmoor.ID `json:"off,omitempty"`
	Next        string        `json:"next"`
}

func printComparison(w io.Writer, c upgrade.Comparison, asJSON bool) error {
	r := upgradeReport{Old: len(c.Old.Running), New: len(c.New.Running), NotSwitched: c.Standby, NotFinished: c.Beside, Off: c.Off()}
	r.WithoutNew, _ = c.New.Lacks(c.Old)
	if c.Old.Listed {
		r.WithoutOld, _ = c.Old.Lacks(c.New)
	}
	var whole bool
	var err error
	if r.Next, whole = nextStep(c); !whole {
		err = reported(&fernmoor.RetryError{Reason: "the new fleet is not whole"})
	}
	if asJSON {
		return cmp.Or(printJSON(w, r), err)
	}

	if c.Old.Listed {
		fmt.Fprintf(w, "The old fleet has %d gateways. ", r.Old)
	}
	fmt.Fprintf(w, "The new fleet has %d gateways, of which %d have switched.\n", r.New, max(0, r.New-len(r.NotSwitched)))
	printIDs(w, "Without the new agent", r.WithoutNew)
	printIDs(w, "Without the old agent, which a rollback needs", r.WithoutOld)
	if len(r.NotSwitched) < r.New {
		printIDs(w, "Not switched", r.NotSwitched)
	}
	printIDs(w, "Not finished", r.NotFinished)
	printIDs(w, "Off, so not checked", r.Off)
	fmt.Fprintf(w, "\nGateways that have long been off are in no list. 'fernmoor audit' finds them in your inventory.\nNext: %s.\n", r.Next)
	return err
}

// nextStep also reports whether the new fleet is known to lack nobody.
func nextStep(c upgrade.Comparison) (step string, whole bool) {
	running, off := c.New.Lacks(c.Old)
	switch {
	case !c.New.Whole():
		return "check on another gateway, since this one's new agent is stopped or cut off", false
	case !c.Old.Whole() && !c.Finished && (len(c.Standby) > 0 || !c.AnyFinished && !c.Old.Deserted):
		return "check on another gateway, since this one's old agent is stopped or cut off", false
	case len(running) > 0:
		return "install fernmoor-next where it is missing", false
	case len(off) > 0 && len(c.Standby) > 0:
		return "install fernmoor-next on the gateways that are off, or switch with --skip-off", false
	case len(c.Standby) > 0:
		return "run 'fernmoor-next upgrade switch' on each gateway that has not switched", true
	case c.Finished && len(c.Beside) == 0:
		return "all have finished, so purge fernmoor-next once you are sure", true
	case len(c.Off()) > 0:
		return "start the gateways that are off, which may not have switched, or install the new fernmoor package with FERNMOOR_SKIP_OFF=1", false
	}
	return "install the new fernmoor package on each gateway that still has the old agent", true
}
