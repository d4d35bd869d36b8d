package api

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"fernmoor.example/fernmoor"
	"fernmoor.example/fernmoor/internal/protocol/base"
	"fernmoor.example/fernmoor/internal/runtime/ledger"
	"fernmoor.example/fernmoor/internal/runtime/node"
)

const (
	// maxValues are named of the versions, and of the warnings that only a later build knows. The rest are added up as otherValue.
	maxValues, otherValue = 32, "other"
	// A survey is followed by a rest of restPerSurvey times its length, within limits. So 60,000 gateways are asked about every 8 minutes.
	restPerSurvey, shortestRest, longestRest = 10, 30 * time.Second, 10 * time.Minute
	longestSurvey                            = 5 * time.Minute
	// surveyLasts keeps the first scrape after a pause from getting old counts.
	surveyLasts = 2 * (longestRest + longestSurvey)
)

// picture leaves out counts that may be wrong, since zero would silence an alert.
func (p metricsPage) picture(picture node.StandingPicture) {
	p.gauge("fernmoor_picture_complete", "1 while all that are dark in the standing picture are known.", float64(oneIf(picture.Complete)))
	if !picture.Complete {
		return
	}
	const counts, info = "fernmoor_district_gateways", "fernmoor_district_info"
	dark := 0
	p.describe(counts, "gauge", "Gateways of the standing picture. Absent while it is not complete.")
	for _, d := range picture.Districts {
		dark += d.Dark
		p.sample(counts, uint64(d.Up+d.Suspect), "district", prefixOf(d), "state", "running")
		p.sample(counts, uint64(d.Dark), "district", prefixOf(d), "state", "dark")
		p.sample(counts, uint64(d.Retired), "district", prefixOf(d), "state", "retired")
	}
	p.describe(info, "gauge", "Always 1. The name is the words with which the names of the district's gateways begin.")
	for _, d := range picture.Districts {
		p.sample(info, 1, "district", prefixOf(d), "name", d.Name)
	}
	p.gauge("fernmoor_dark_gateways", "Dark gateways in the standing picture, less the retired. Absent while it is not complete.", float64(dark))
}

func prefixOf(d ledger.District) string { return fmt.Sprintf("%s/%d", d.ID, d.Bits) }

// fleetCounts is what a survey has found.
type fleetCounts struct {
	versions, keys, warnings map[string]int
	// troubled has the gateways with each warning, in order. Lasting counts those that had it in the survey before too.
	troubled map[string][]fernmoor.ID
	lasting  map[string]int
	// unstable is in order too, and stuck has those that were so before.
	unstable, stuck []fernmoor.ID
	complete        bool
	endedAt         time.Time
}

// surveyor asks the fleet only for as long as somebody scrapes, and never makes a scrape wait.
type surveyor struct {
	mu      sync.Mutex
	last    fleetCounts
	running bool
	dueAt   time.Time
}

// latest returns the last survey, and starts the next if that is due.
func (s *surveyor) latest(asker *node.Node, ranges []fernmoor.Range, log *slog.Logger) fleetCounts {
	s.mu.Lock()
	defer s.mu.Unlock()
	if began := time.Now(); !s.running && began.After(s.dueAt) {
		s.running = true
		before := s.last
		go func() {
			found := survey(asker, ranges)
			if found.compareWith(before); len(found.stuck) > 0 && log != nil {
				log.Warn("some gateways stay unstable", "count", len(found.stuck), "first", fmt.Sprint(found.stuck[:min(len(found.stuck), maxValues)]))
			}
			s.mu.Lock()
			defer s.mu.Unlock()
			s.last, s.running = found, false
			s.dueAt = time.Now().Add(min(max(restPerSurvey*time.Since(began), shortestRest), longestRest))
		}()
	}
	return s.last
}

// survey takes ranges that do not overlap.
func survey(asker *node.Node, ranges []fernmoor.Range) fleetCounts {
	ctx, cancel := context.WithTimeout(context.Background(), longestSurvey)
	defer cancel()
	found := fleetCounts{versions: map[string]int{}, keys: map[string]int{}, troubled: map[string][]fernmoor.ID{}, complete: true}
	for _, code := range warningCodes {
		found.troubled[string(code)] = nil
	}
	for _, r := range ranges {
		tally := asker.Survey(ctx, r, func(int) {})
		twinned := tally.Warnings[string(base.WarnDuplicateID)] != nil // One of the two is in no count.
		found.complete = found.complete && len(tally.Unanswered)+len(tally.Unlisted) == 0 && !tally.Partitioned && !twinned
		found.unstable = append(found.unstable, tally.Unstable...)
		for version, set := range tally.Versions {
			found.versions[validText(version)] += len(set.IDs)
		}
		for keys, set := range tally.Keys {
			if sealing, _, _ := strings.Cut(keys, ","); sealing != "" {
				found.keys[sealing] += len(set.IDs)
			}
		}
		for code, set := range tally.Warnings {
			found.troubled[validText(code)] = append(found.troubled[validText(code)], set.IDs...)
		}
	}
	found.endedAt = time.Now()
	return found
}

// compareWith counts the warnings. In a large fleet some gateway always has a passing one, which no count alone tells from one that lasts.
func (c *fleetCounts) compareWith(before fleetCounts) {
	c.warnings, c.lasting = map[string]int{}, map[string]int{}
	for code, ids := range c.troubled {
		slices.Sort(ids)
		c.warnings[code], c.lasting[code] = len(ids), len(inBoth(ids, before.troubled[code]))
	}
	slices.Sort(c.unstable)
	c.stuck = inBoth(c.unstable, before.unstable)
}

func inBoth(ids, sorted []fernmoor.ID) (both []fernmoor.ID) {
	for _, id := range ids {
		if _, found := slices.BinarySearch(sorted, id); found {
			both = append(both, id)
		}
	}
	return both
}

func (p metricsPage) fleet(found fleetCounts) {
	if time.Since(found.endedAt) > surveyLasts {
		return
	}
	writeCommonest(found.versions, p.family("fernmoor_fleet_versions", "gauge", "version", "Gateways of the standing picture that run this build, as of the last survey."))
	writeWarnings(found.warnings, p.family("fernmoor_fleet_warnings", "gauge", "code", "Gateways of the standing picture that have this trouble, as of the last survey."))
	writeWarnings(found.lasting, p.family("fernmoor_fleet_lasting_warnings", "gauge", "code", "Gateways of the standing picture that had this trouble in both of the last two surveys."))
	writeCommonest(found.keys, p.family("fernmoor_fleet_keys", "gauge", "fingerprint", "Gateways of the standing picture that seal with this key, as of the last survey."))
	p.gauge("fernmoor_fleet_unstable", "Gateways of the standing picture that were not stable in both of the last two surveys.", float64(len(found.stuck)))
	p.gauge("fernmoor_fleet_survey_complete", "1 if every running gateway answered the last survey.", float64(oneIf(found.complete)))
	p.gauge("fernmoor_fleet_survey_age_seconds", "Time since the last survey ended.", time.Since(found.endedAt).Seconds())
}

// writeWarnings gives each known code its series, since an alert keeps the last value of one that is absent.
func writeWarnings(counts map[string]int, write func(labelValue string, value uint64)) {
	unknown := maps.Clone(counts)
	for _, code := range warningCodes {
		write(string(code), uint64(counts[string(code)]))
		delete(unknown, string(code))
	}
	writeCommonest(unknown, write)
}

func writeCommonest(counts map[string]int, write func(labelValue string, value uint64)) {
	values := slices.SortedFunc(maps.Keys(counts), func(a, b string) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
	others := 0
	for i, value := range values {
		if i < maxValues && value != otherValue {
			write(value, uint64(counts[value]))
		} else {
			others += counts[value]
		}
	}
	if others > 0 {
		write(otherValue, uint64(others))
	}
}
