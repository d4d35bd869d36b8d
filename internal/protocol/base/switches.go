package base

import (
	"os"
	"strings"
)

var switches = func() map[string]bool {
	on := map[string]bool{}
	for name := range strings.SplitSeq(strings.NewReplacer("BB", "indirect,rest,pend,marks,oneage", "DD", "indirect,rest,pend,marks,oneage,quiet,nospare,mute,fanout,near", "EE", "indirect,rest,pend,marks,oneage,nospare,mute,fanout,near,fresh,hole,probe2", "FF", "indirect,rest,pend,marks,oneage,nospare,mute,fanout,near,fresh,hole,probe2,narrow,low,anyholder", "GG", "indirect,rest,pend,pendall,marks,oneage,nospare,mute,fanout,near,left,hole,narrow,gather2,joined,rounds,handsoon,lag", "CC", "indirect,rest,pend,marks,oneage,quiet,nospare,fanout,near").Replace(os.Getenv("FERN_ON")), ",") {
		if off, cut := strings.CutPrefix(name, "-"); cut {
			on[off] = false
		} else {
			on[name] = true
		}
	}
	return on
}()

// On reports whether a rival is on trial.
func On(name string) bool { return switches[name] }
