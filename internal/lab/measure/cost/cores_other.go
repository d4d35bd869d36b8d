//go:build !linux

package cost

// cores are not divided here.
type cores struct{}

func divideCores(int) (cores, error) { return cores{}, nil }
func (*cores) give(int) error        { return nil }
func (*cores) restore() error        { return nil }
