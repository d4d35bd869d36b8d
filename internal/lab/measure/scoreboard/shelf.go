package scoreboard

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// shelf keeps each score under a hash of the program and its input. The simulator is exact, so the two decide the run.
type shelf struct {
	dir      string
	programs map[string][sha256.Size]byte
}

func openShelf(dir string, programs []string) (shelf, error) {
	s := shelf{dir, map[string][sha256.Size]byte{}}
	for _, program := range programs {
		content, err := os.ReadFile(program)
		if err != nil {
			return s, invalidf("cannot read the build: %w", err)
		}
		s.programs[program] = sha256.Sum256(content)
	}
	return s, os.MkdirAll(dir, 0o750)
}

// get returns the kept score, or else plays and keeps it.
func (s shelf) get(program string, input []byte, play func() (Score, error)) (score Score, err error) {
	path := filepath.Join(s.dir, fmt.Sprintf("%.8x-%.8x.json", s.programs[program], sha256.Sum256(input)))
	if text, err := os.ReadFile(path); err == nil && json.Unmarshal(text, &score) == nil {
		return score, nil
	}
	if score, err = play(); err != nil {
		return score, err
	}
	text, err := json.Marshal(score)
	if err != nil {
		return score, err
	}
	return score, renameio.WriteFile(path, text, 0o600)
}
