//go:build linux

package main

import (
	"fmt"
	"slices"
	"strings"
)

// act is a phase that is yet to be played, and what deals its faults.
type act struct {
	phase
	deal func(*schedule)
}

var acts = []act{
	{phase{Name: "cold start", Founds: true}, (*schedule).boot},
	{phase{Name: "churn"}, (*schedule).churn},
	{phase{Name: "arrivals"}, (*schedule).arrivals},
	{phase{Name: "cut links", Local: true}, (*schedule).cuts},
	{phase{Name: "poor links", Local: true}, (*schedule).poorLinks},
	{phase{Name: "trouble", Local: true}, (*schedule).trouble},
	{phase{Name: "partition", Merges: true}, (*schedule).partition},
	{phase{Name: "garbage", Merges: true, Junk: true}, (*schedule).garbage},
}

// chooseActs returns the cold start and the acts that a list names, or all if it is empty.
func chooseActs(list string) (chosen []act, err error) {
	if list == "" {
		return acts, nil
	}
	// The others build on what earlier phases have done.
	alone := []string{"cold start"}
	wanted := strings.Split(list, ",")
	for _, name := range wanted {
		if !slices.Contains(alone, name) {
			return nil, fmt.Errorf("--only takes any of %q, not %q", alone, name)
		}
	}
	for _, a := range acts {
		if a.Founds || slices.Contains(wanted, a.Name) {
			chosen = append(chosen, a)
		}
	}
	return chosen, nil
}
