package base

import (
	"os"
	"strings"
)

var off = func() map[string]bool {
	m := map[string]bool{}
	for _, n := range strings.Split(os.Getenv("OFF"), ",") {
		m[n] = true
	}
	return m
}()

// X is a scratch switch.
func X(name string) bool { return !off[name] }
