package audit

import (
	"fmt"
	"io"
	"slices"

	"fernmoor.example/fernmoor/internal/protocol/skipplus"
)

// ReadIDs is [Read] for a caller that wants only the different ids, up to so many. Its memory does not grow with the rest of the file.
// It takes no file that has a bad row, since the gateway that it stood for would be left out.
func ReadIDs(file io.ReaderAt, options ReadOptions, most int) ([]skipplus.ID, error) {
	v, err := (&Inventory{good: goodRows{most: most}, idsOnly: true}).read(file, options)
	if err != nil {
		return nil, err
	}
	return slices.Clone(v.good.ids), nil
}

// goodRows are those that name a gateway, and their ids.
type goodRows struct {
	// marks has a bit for each row.
	marks []byte
	ids   []skipplus.ID
	most  int
}

func (g *goodRows) has(row int) bool { return row/8 < len(g.marks) && g.marks[row/8]>>(row%8)&1 != 0 }

func (g *goodRows) add(row int, id skipplus.ID) error {
	g.marks = append(g.marks, make([]byte, row/8+1-len(g.marks))...)
	g.marks[row/8] |= 1 << (row % 8)
	if g.ids = append(g.ids, id); len(g.ids) > g.most+g.most/2 {
		return g.compact()
	}
	return nil
}

// compact puts the ids in order, each once.
func (g *goodRows) compact() error {
	slices.Sort(g.ids)
	if g.ids = slices.Compact(g.ids); len(g.ids) > g.most {
		return fmt.Errorf("the file has more than %d gateways, which is the limit", g.most)
	}
	return nil
}
