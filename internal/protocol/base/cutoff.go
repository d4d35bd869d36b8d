package base

// CutsOff reports whether a gateway with this warning cannot speak for its fleet.
func (c WarningCode) CutsOff() bool {
	return c == WarnIsolated || c == WarnPartitioned || c == WarnRevoked
}
