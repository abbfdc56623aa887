//go:build !linux && !darwin

package client

func isNearlyFull(string, uint64) bool { return false }
