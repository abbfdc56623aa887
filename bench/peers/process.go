package main

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
)

// build compiles a package, from the module that lies at that path in the repository.
func build(ctx context.Context, o options, module, pkg, binary string) error {
	return run(exec.CommandContext(ctx, "go", "build", "-C", filepath.Join(o.source, module), "-buildvcs=false", "-o", binary, pkg))
}

// run shows a command's output only if it fails.
func run(cmd *exec.Cmd) error {
	if output, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w\n%s", cmd, err, output)
	}
	return nil
}
