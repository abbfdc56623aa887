package agents

import (
	"context"
	"crypto/sha256"
	_ "embed"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
)

//go:embed testdata/package.json
var manifest string

// Install returns a directory that has each CLI, at the version in testdata/package.json. The first
// call on a machine has npm put them in the user's cache, unless MEWS_AGENTS names a directory in
// which npm has already installed that file.
func Install(ctx context.Context) (bin string, err error) {
	dir := os.Getenv("MEWS_AGENTS")
	if dir == "" {
		if dir, err = os.UserCacheDir(); err != nil {
			return "", err
		}
		dir = filepath.Join(dir, "mews", fmt.Sprintf("agents-%.6x", sha256.Sum256([]byte(manifest))))
		err = installOnce(ctx, dir)
	}
	return filepath.Join(dir, "node_modules", ".bin"), err
}

// installOnce holds a lock, since the tests of several packages may start at once.
func installOnce(ctx context.Context, dir string) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(dir, "installed")); err == nil {
		return nil
	}
	if err := WriteFiles(dir, map[string]string{"package.json": manifest}); err != nil {
		return err
	}
	npm := exec.CommandContext(ctx, "npm", "install", "--no-package-lock", "--no-audit", "--no-fund", "--prefer-offline")
	npm.Dir = dir
	if out, err := npm.CombinedOutput(); err != nil {
		return fmt.Errorf("npm could not install the agents in %s; set MEWS_AGENTS if they are elsewhere: %w\n%s", dir, err, out)
	}
	return WriteFiles(dir, map[string]string{"installed": ""})
}

// DeadProxies is an environment that sends all but loopback to a port where nothing listens.
func DeadProxies() []string {
	env := []string{"NO_PROXY=127.0.0.1,localhost", "no_proxy=127.0.0.1,localhost"}
	for _, name := range []string{"HTTP_PROXY", "HTTPS_PROXY", "ALL_PROXY", "http_proxy", "https_proxy", "all_proxy"} {
		env = append(env, name+"=http://127.0.0.1:1")
	}
	return env
}
