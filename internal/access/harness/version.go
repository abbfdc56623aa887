package harness

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

// versionLife bounds how long a version is remembered, since a wrapper stays the same when what it starts is upgraded.
const versionLife = 10 * time.Minute

var versionNumber = regexp.MustCompile(`\d+\.\d+\.\d+\S*`)

// checkVersion returns nil if command is a version of the harness that has been tested.
func (h *Harness) checkVersion(ctx context.Context, command []string, cache string) error {
	version, err := versionOf(ctx, command, cache)
	if err != nil {
		return fmt.Errorf("cannot tell which version of %s this is (%w)", h.Name, err)
	} else if !slices.Contains(h.Tested, version) {
		return fmt.Errorf("%s %s has not been tested with mews, as %s has", h.Name, version, strings.Join(h.Tested, ", "))
	}
	return nil
}

// versionOf asks a command for its version. Some take a second to say, so answers are kept in the cache directory.
func versionOf(ctx context.Context, command []string, cache string) (string, error) {
	if strings.Contains(command[0], "/") && !filepath.IsAbs(command[0]) {
		return "", errors.New("it is in the tree")
	}
	identity := fmt.Append(nil, command)
	for _, word := range []string{command[0], command[len(command)-1]} {
		program, _ := exec.LookPath(word) // if the first is missing, running it will say so
		if info, err := os.Stat(program); err == nil {
			target, _ := filepath.EvalSymlinks(program)
			identity = fmt.Append(identity, target, info.Size(), info.ModTime().UnixNano())
		}
	}
	record := filepath.Join(cache, fmt.Sprintf("%x", sha256.Sum256(identity)))
	if known, err := os.Stat(record); err == nil && time.Since(known.ModTime()) < versionLife {
		if version, _ := os.ReadFile(record); len(version) > 0 { // it is empty while another run writes it
			return string(version), nil
		}
	}

	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	cmd := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{"--version"})...)
	cmd.Dir, cmd.WaitDelay = "/", time.Second
	out, err := cmd.Output()
	version := versionNumber.Find(out)
	if err != nil {
		return "", fmt.Errorf("--version: %w", err)
	} else if version == nil {
		return "", errors.New("--version prints none")
	}
	_ = errors.Join(os.MkdirAll(cache, 0o700), os.WriteFile(record, version, 0o600)) // without it, the next run asks again
	return string(version), nil
}
