package verdict

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"fernmoor.example/fernmoor/internal/lab/run/layout"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const planExtension = ".plan.json"

// Plan is what the machines of a run must agree on. Each leaves a copy with its
// record, so the merge needs no flags repeated, and notices a machine that disagreed.
type Plan struct {
	Start time.Time
	// Names are the hosts as the operator wrote them.
	Names []string
	Site  layout.Site
	// Scenario is a digest of the scenario, but for its trace.
	Scenario string
}

// NewPlan returns the plan for a run of s.
func NewPlan(s *scenario.Scenario, start time.Time, names []string, site layout.Site) Plan {
	return Plan{Start: start.UTC(), Names: names, Site: site, Scenario: digest(digestedText(s))}
}

// addedFields are in the digested text of every scenario, even when unset, and the first releases did not have them.
var addedFields = strings.NewReplacer(`,"Shared":false,"MTU":0`, "", `,"Round":0,"RoundDatagrams":0`, "")

// isOf reports whether this release or an earlier one made the plan for s.
func (p Plan) isOf(s *scenario.Scenario) bool {
	text := digestedText(s)
	return p.Scenario == digest(text) || p.Scenario == digest(addedFields.Replace(text))
}

// digestedText is part of the stored format: a new field of these types must be left out of their JSON while it is zero.
func digestedText(s *scenario.Scenario) string {
	text, _ := json.Marshal([]any{s.Length, s.Slots, s.Links, s.Fleet, s.Groups, s.Pointers, s.Faults}) // Plain data always encodes.
	return string(text) + "\n"
}

func digest(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:8])
}

// Save leaves one machine's copy in dir. It refuses a folder that another run has used.
func (p Plan) Save(dir string, machine int) error {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return err
	}
	// Only dir itself is looked at: other machines' gateways may be using the folders in it.
	names, _ := fs.Glob(os.DirFS(dir), "*"+planExtension) // The pattern is well formed.
	for _, name := range names {
		if earlier, _, err := readPlan(filepath.Join(dir, name)); err != nil || !reflect.DeepEqual(earlier, p) {
			return fmt.Errorf("%s holds the record of another run: give each run its own folder", dir)
		}
	}
	content, err := json.Marshal(p)
	if err != nil {
		return err
	}
	return renameio.WriteFile(filepath.Join(dir, fmt.Sprintf("machine%d%s", machine, planExtension)), content, 0o644)
}

// readPlan reads all copies in the given folders, at any depth, and demands that they agree.
func readPlan(dirs ...string) (plan Plan, found bool, err error) {
	plans, paths, err := readAll[Plan](planExtension, dirs...)
	if len(plans) == 0 {
		return plan, false, err
	}
	for i := range plans {
		if !reflect.DeepEqual(plans[i], plans[0]) {
			return plan, false, fmt.Errorf("%s and %s differ in start time, hosts or scenario, so they are not of one run", paths[0], paths[i])
		}
	}
	return plans[0], true, nil
}

// Machine finds a host by the name it was given, or by its address.
func (p Plan) Machine(host string) (int, error) {
	address, _ := netip.ParseAddr(host) // If it is a name, the zero address matches nothing.
	for machine, name := range p.Names {
		if name == host || p.Site.Hosts[machine] == address {
			return machine, nil
		}
	}
	return 0, fmt.Errorf("host %q is not one of the run's %d hosts", host, len(p.Names))
}

// ParseTime reads a time of day in RFC 3339 form, or as seconds since 1970.
func ParseTime(text string) (time.Time, error) {
	if at, err := time.Parse(time.RFC3339Nano, text); err == nil {
		return at, nil
	}
	if sinceEpoch, err := time.ParseDuration(text + "s"); err == nil && strings.Trim(text, "0123456789.") == "" {
		return time.Unix(0, 0).Add(sinceEpoch), nil
	}
	return time.Time{}, fmt.Errorf("time %.40q is neither like 2030-01-31T12:00:00Z nor seconds since 1970", text)
}
