package base

import (
	"os"
	"strings"
)

var switches = "," + os.Getenv("X") + ","

// X reports whether a rival is switched on, by the list of names in the variable X.
func X(name string) bool {
	if v, ok := known[name]; ok {
		return v
	}
	return known["all"]
}

var known = func() map[string]bool {
	m := map[string]bool{}
	for _, s := range strings.Split(switches, ",") {
		m[strings.TrimPrefix(s, "-")] = !strings.HasPrefix(s, "-")
	}
	return m
}()
