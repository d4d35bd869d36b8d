//go:build !linux

package agent

func claimPriority() {}
