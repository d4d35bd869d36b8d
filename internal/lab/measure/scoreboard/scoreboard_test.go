package scoreboard

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestTheTableShowsMeansSumsAndWhatChanged(t *testing.T) {
	denied := map[string][]string{"forbidden denial": {"700001"}}
	rows := []Row{
		{Name: "fades", Scores: [][]Score{
			{{GaveUp: 100, Marked: 4}, {GaveUp: 300, Marked: 4}},
			{{GaveUp: 0, Marked: 4, RepairS: new(2.0), Holds: holdsIn("9 datagrams\nholds for race: 3\nholds for as-way: 8\n")}, {GaveUp: 6, Marked: 4, FalseDenials: 1, RepairS: new(4.0)}},
		}},
		{Name: "walls", Search: true, Scores: [][]Score{{{Runs: 5}, {Runs: 5}}, {{Runs: 5, Failed: denied}, {Runs: 5}}}},
	}
	var out strings.Builder
	if err := Write(&out, rows); err != nil {
		t.Fatal(err)
	}
	text := strings.Join(strings.Fields(out.String()), " ")
	for _, want := range []string{
		"fades 200>3 0>0.5 0 4 ", " never>3.0 ", "walls 10 0 0>1 0 ", "fades gave up, by seed: [0 6]", "walls, forbidden denial: [700001]",
		"fades began holds for: as-way=4 race=1.5",
	} {
		if !strings.Contains(text, want) {
			t.Errorf("the table lacks %q:\n%s", want, &out)
		}
	}
}

func TestAScoreIsKeptOnlyForTheSameProgramAndInput(t *testing.T) {
	dir := t.TempDir()
	program := filepath.Join(dir, "fernlab")
	played := 0
	score := func(content, input string, failure error) int {
		if err := os.WriteFile(program, []byte(content), 0o600); err != nil {
			t.Fatal(err)
		}
		kept, err := openShelf(dir, []string{program})
		if err != nil {
			t.Fatal(err)
		}
		s, _ := kept.get(program, []byte(input), func() (Score, error) { played++; return Score{GaveUp: played}, failure })
		return s.GaveUp
	}
	got := []int{score("a", "x", errors.New("killed")), score("a", "x", nil), score("a", "x", nil), score("b", "x", nil), score("a", "y", nil), score("a", "x", nil)}
	if want := []int{1, 2, 2, 3, 4, 2}; !slices.Equal(got, want) {
		t.Errorf("got the scores of plays %v, want %v", got, want)
	}
}

func TestEveryKindOfFindingIsRead(t *testing.T) {
	got := kindsIn("FAILED: forbidden denial, refusal: P8 at 5 ms: a, b\n    replay: x\n1 runs, 1 failed: wrong answer 0\n")
	if want := []string{"forbidden denial", "refusal"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
	if got := kindsIn("1 runs, 0 failed: wrong answer 0\n"); got != nil {
		t.Errorf("a run that passed has the findings %q", got)
	}
}
