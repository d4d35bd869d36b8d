//go:build !linux

package cost

import "errors"

func setApart(int) (restore func() error, err error) { return nil, errors.ErrUnsupported }
