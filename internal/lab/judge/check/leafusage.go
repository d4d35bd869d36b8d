package check

import (
	"math"
	"time"

	"fernmoor.example/fernmoor/internal/lab/judge/record"
	"fernmoor.example/fernmoor/internal/lab/judge/report"
	"fernmoor.example/fernmoor/internal/lab/run/scenario"
)

const (
	month    = 30 * 24 * time.Hour
	megabyte = 1e6
	// L5 allows idleMB at the default keep-alive, and in proportion at another, with spareMB on top.
	idleMB, spareMB = 22.9, 0.1
	// IPv6 has longer headers. So does a keep-alive that comes from a new port each time.
	ipv6Factor, forgottenFactor = 1.4, 1.2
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
	var idle, used, allowed float64
	for _, u := range j.usages {
		leaf, bytes := j.places[u.Gateway], float64(u.Bytes)
		figures.MonthlyMB += bytes * perMonth / float64(len(j.usages))
		figures.MostMonthlyMB = max(figures.MostMonthlyMB, bytes*perMonth)
		if !j.undisturbed(leaf, whole) {
			continue
		}
		if !j.asked[leaf] {
			idle, used, allowed = idle+1, used+bytes, allowed+j.idleMB(leaf, u)/perMonth
		}
		plan := j.settings.MonthlyMB/perMonth + float64(savedBytes*len(j.allHosts())) + 2*keepaliveBytes
		if j.settings.MonthlyMB > 0 && !j.originates[leaf] && bytes > plan {
			j.violatef("L5", report.Flood, j.end, "the leaf %s used %.1f MB a month, over its plan of %v", u.Gateway,
				bytes*perMonth, j.settings.MonthlyMB)
		}
	}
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
	dense := time.Duration(j.perHost())*scenario.DefaultKeepalive >= densePerHost*j.settings.Keepalive
	uncalled := dense || len(j.faults) == 0
	return own && j.bothServe(whole, leaf) && uncalled
}

func (j *leafJudge) idleMB(leaf int32, u record.Usage) float64 {
	allowed := idleMB*float64(scenario.DefaultKeepalive)/float64(j.settings.Keepalive) + spareMB
	if u.IPv6 {
		allowed *= ipv6Factor
	}
	if j.roles[leaf] == scenario.NAT && j.settings.NATTimeout <= j.settings.Keepalive {
		allowed *= forgottenFactor
	}
	return allowed
}
