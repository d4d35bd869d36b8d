package bench

import (
	"context"
	"fmt"
	"io"
	"path/filepath"
	"strings"

	"fernmoor.example/fernmoor/internal/base/invalid"
	"fernmoor.example/fernmoor/internal/lab/judge/verdict"
	"fernmoor.example/fernmoor/internal/lab/run/fleet"
	"fernmoor.example/fernmoor/internal/lab/run/generate"
)

// Mixed is a checked storm on a mix of links, on real processes.
type Mixed struct{ verdict.Result }

// RunMixed plays that storm, and writes its report in a folder of its own under out. It needs the machine to itself.
func RunMixed(ctx context.Context, gateways int, seed uint64, certified bool, out string, log io.Writer) (Mixed, error) {
	s, err := generate.New("mixed-storm", gateways, seed)
	if err != nil {
		return Mixed{}, invalid.Mark(err)
	}
	result, err := verdict.Play(ctx, s, fleet.Settings{Certificates: certified}, filepath.Join(out, "mixed"), log)
	return Mixed{result}, err
}

// Figures returns one a line, each named as the other storm's is, after "mixed_". There are none if the storm was not played.
func (m Mixed) Figures() string {
	if m.Report == nil {
		return ""
	}
	var text strings.Builder
	for line := range strings.Lines(answerFigures(m.Report)) {
		fmt.Fprint(&text, "mixed_", line)
	}
	return text.String()
}
