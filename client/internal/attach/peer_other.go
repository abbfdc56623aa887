//go:build !linux

package attach

import "net"

func peerOf(*net.UnixConn) (pid int) { return 0 }
