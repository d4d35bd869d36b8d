package check

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	month    = 30 * 24 * time.Hour
	megabyte = 1e6
	// L5 allows usualMB at the default keep-alive, and slowMB at slowKeepalive.
	usualMB, slowMB, slowKeepalive = 23, 2, 5 * time.Minute
	// Those count IPv4's headers, and IPv6's are so much longer.
	ipv6Bytes = 20
	// keepaliveBytes is about one keep-alive at both sites, by which a run's ends can put a leaf's count off.
	keepaliveBytes = 400
	// savedBytes is what one host's calls may take of a plan at once.
	savedBytes = 20 * 170
)

// judgeUsage is L5. The idle leaves are judged together, since a run is too short for each one's losses to even out.
func (j *leafJudge) judgeUsage() {
	if j == nil || j.end <= 0 {
		return
	}
	perMonth := float64(month) / float64(j.end) / megabyte
	figures, whole := j.report.Leaves, span{0, j.end - 1}
	var idle, used float64
	for _, u := range j.usages {
		leaf, bytes := j.places[u.Gateway], float64(u.Bytes)
		figures.MonthlyMB += bytes * perMonth / float64(len(j.usages))
		figures.MostMonthlyMB = max(figures.MostMonthlyMB, bytes*perMonth)
		if !j.undisturbed(leaf, whole) {
			continue
		}
		if !j.asked[leaf] {
			idle, used = idle+1, used+bytes-float64(oneIf(u.IPv6)*u.Packets*ipv6Bytes)
		}
		plan := j.settings.MonthlyMB/perMonth + float64(savedBytes*len(j.hostsOf(leaf))) + 2*keepaliveBytes
		if j.settings.MonthlyMB > 0 && !j.originates[leaf] && bytes > plan {
			j.violatef("L5", report.Flood, j.end, "the leaf %s used %.1f MB a month, over its plan of %v", u.Gateway,
				bytes*perMonth, j.settings.MonthlyMB)
		}
	}
	allowed := idle * idleMB(j.settings.Keepalive) / perMonth
	if used > allowed+2*keepaliveBytes*math.Sqrt(idle) {
		j.violatef("L5", report.Flood, j.end, "%.0f idle leaves used %.2f MB a month each, over %.2f", idle,
			used*perMonth/idle, allowed*perMonth/idle)
	}
}

// undisturbed reports whether a leaf has had good links and both sites, and no other
// leaf's death has had hosts call it.
func (j *leafJudge) undisturbed(leaf int32, whole span) bool {
	t := &j.truth
	own := j.lives[leaf].findable(whole) && !t.rough[leaf].touch(whole) && !t.moved[leaf].touch(whole) &&
		!t.junk[leaf].touch(whole)
	uncalled := j.hearsAtLeast(leaf, densePerHost) || len(j.faults) == 0
	return own && j.bothServe(leaf, whole, leaf) && uncalled
}

// idleMB goes by the rate of keep-alives, through L5's two figures.
func idleMB(keepalive time.Duration) float64 {
	rate, usual, slow := 1/keepalive.Seconds(), 1/scenario.DefaultKeepalive.Seconds(), 1/slowKeepalive.Seconds()
	return slowMB + (usualMB-slowMB)*(rate-slow)/(usual-slow)
}
