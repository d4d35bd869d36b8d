package config

import (
	"fmt"
	"testing"
)

func TestACenterHasDefaultsOfItsOwnWhichSettingsOverride(t *testing.T) {
	for file, want := range map[string]string{
		"":                                   "32 []",
		"center = false":                     "32 []",
		"center = true":                      "4096 [0/0]",
		"center = true\nbudget = 320":        "320 [0/0]",
		"center = true\npicture = [\"0/8\"]": "4096 [0/8]",
	} {
		s, err := resolve(t, file, nil)
		if got := fmt.Sprint(s.Budget, s.Picture); err != nil || got != want {
			t.Errorf("%q gives %s and %v, want %s", file, got, err, want)
		}
	}
}

func TestACenterIsOneMember(t *testing.T) {
	_, err := resolve(t, "center = true", nil, "--leaf")
	wantInvalid(t, err, "a leaf cannot be a control center")
	_, err = resolve(t, "center = true", nil, "--gateways=site.csv")
	wantInvalid(t, err, "a control center is one gateway")
}
