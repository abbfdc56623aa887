package main

import (
	"os/exec"
	"testing"
)

func startForGit(t *testing.T) *runCluster {
	if _, err := exec.LookPath("git"); err != nil {
		t.Skip(err)
	}
	return startForRuns(t)
}
