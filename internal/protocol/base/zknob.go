package base

import (
	"os"
	"strconv"
	"strings"
)

var knobs = func() map[string]float64 {
	m := map[string]float64{}
	for _, w := range strings.Split(os.Getenv("K"), ",") {
		k, v, _ := strings.Cut(w, "=")
		m[k] = 1
		if f, err := strconv.ParseFloat(v, 64); err == nil {
			m[k] = f
		}
	}
	return m
}()

func K(name string) bool { return knobs[name] != 0 }
func KV(name string, def float64) float64 {
	if v, ok := knobs[name]; ok {
		return v
	}
	return def
}
