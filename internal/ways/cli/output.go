package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"

	"fernmoor.example/fernmoor"
)

// outcome begins JSON output as it begins the HTTP API's answers.
type outcome struct {
	Status string `json:"status"`
	Reason string `json:"reason,omitempty"`
}

// outcomeOf names the end of a request: success if there is no error.
func outcomeOf(err error, success string) outcome {
	var retry *fernmoor.RetryError
	switch {
	case err == nil:
		return outcome{Status: success}
	case errors.Is(err, fernmoor.ErrNotFound):
		return outcome{Status: "not_found"}
	case errors.As(err, &retry):
		return outcome{"retry", retry.Reason}
	}
	return outcome{"error", err.Error()}
}

func printJSON(w io.Writer, value any) error { return json.NewEncoder(w).Encode(value) }

func newTable(w io.Writer) *tabwriter.Writer { return tabwriter.NewWriter(w, 0, 0, 2, ' ', 0) }

// printable quotes text that could steer a terminal, and leaves all other text alone.
func printable(text string) string {
	if strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsGraphic(r) }) {
		return strconv.QuoteToGraphic(text)
	}
	return text
}

// printProfile writes a table row for the name, and for each port and tag.
func printProfile(table io.Writer, profile fernmoor.Profile) {
	if profile.Name != "" {
		fmt.Fprintf(table, "name\t%s\n", printable(profile.Name))
	}
	for _, service := range slices.Sorted(maps.Keys(profile.Ports)) {
		fmt.Fprintf(table, "port\t%s %d\n", printable(service), profile.Ports[service])
	}
	for _, tag := range profile.Tags {
		fmt.Fprintf(table, "tag\t%s\n", printable(tag))
	}
}
