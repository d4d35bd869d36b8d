//go:build linux

package main

import "testing"

func TestAWebhookMustGetAResetAndThenEachEvent(t *testing.T) {
	reset := storedEvent{Kind: gap}
	a, b := storedEvent{Kind: down, Cursor: "1"}, storedEvent{Kind: up, Cursor: "2"}
	for name, c := range map[string]struct {
		messages []forwarded
		epochs   int
		right    bool
	}{
		"all":                {[]forwarded{{reset, "x", 1}, {a, "x", 2}, {b, "x", 3}}, 1, true},
		"some twice":         {[]forwarded{{reset, "x", 1}, {a, "x", 2}, {a, "x", 2}, {b, "x", 3}}, 1, true},
		"a new epoch":        {[]forwarded{{reset, "x", 1}, {reset, "y", 1}, {a, "x", 2}}, 2, true},
		"a needless epoch":   {[]forwarded{{reset, "x", 1}, {reset, "y", 1}}, 1, false},
		"a wrong list":       {[]forwarded{{reset, "x", 1}, {reset, "y", 1}, {a, "y", 2}}, 2, false},
		"a skipped number":   {[]forwarded{{reset, "x", 1}, {a, "x", 2}, {b, "x", 4}}, 1, false},
		"a lost event":       {[]forwarded{{reset, "x", 1}, {b, "x", 2}}, 1, false},
		"a number used anew": {[]forwarded{{reset, "x", 1}, {a, "x", 2}, {b, "x", 2}}, 1, false},
		"no reset":           {[]forwarded{{a, "x", 1}, {a, "x", 2}, {b, "x", 3}}, 1, false},
	} {
		hook := new(webhook)
		for _, m := range c.messages {
			hook.take(m)
		}
		if fault := hook.lacks([]storedEvent{a, b}, c.epochs); (fault == "") != c.right {
			t.Errorf("%s: %q", name, fault)
		}
	}
}
