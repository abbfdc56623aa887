// Package control lets a program in a mount call the process that holds the mount.
//
// A call is a few ioctls on any directory of the mount. So it needs no socket, no environment and no right
// to write, and gets through a harness's sandbox. For the same reason a handler acts with more rights than
// its caller has: it must not write local files, run programs or change on the caller's say what the caller could not.
//
//	caller                          mount
//	send, send, ...    ---------->  gathers the request
//	receive            <----------  starts the handler, and returns its first output
//	receive, ...       <----------  the rest, and last, how it ended
//
// A handler's write returns only at the caller's next receive, and so once the caller has passed that output on.
package control

import (
	"encoding/json"
	"errors"
	"io"
	"os"
	"slices"
	"syscall"
	"unsafe"

	"github.com/kestrel-works/mews/workspace"
)

// ErrNotMounted is the error of a call to a directory that is in no mount.
var ErrNotMounted = errors.New("not in a mews mount")

// A frame is its kind, a length of two bytes, and that much data. An ioctl's number holds its direction and size.
const (
	frameBytes, headerBytes = 1<<14 - 1, 3

	send    = 1<<30 | frameBytes<<16 | 'm'<<8 | 0xe1
	receive = 2<<30 | frameBytes<<16 | 'm'<<8 | 0xe2
)

const (
	more   = 0
	done   = 1
	failed = 2 // and the data is a workspace.Error
)

func encode(frame []byte, kind byte, data []byte) {
	n := copy(frame[headerBytes:], data)
	frame[0], frame[1], frame[2] = kind, byte(n>>8), byte(n)
}

func decode(frame []byte) (kind byte, data []byte) {
	return frame[0], frame[headerBytes:min(len(frame), headerBytes+int(frame[1])<<8+int(frame[2]))]
}

type envelope struct {
	Method  string
	Request json.RawMessage
}

// Call runs the handler of a method in the mount that dir is in, and copies its output to reply.
// The request travels as JSON, so what may not be UTF-8 should be in a []byte.
func Call(dir, method string, request any, reply io.Writer) error {
	body, err := json.Marshal(request)
	if err == nil {
		body, err = json.Marshal(envelope{method, body})
	}
	if err != nil {
		return err
	}
	file, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return errors.Join(ErrNotMounted, err)
	}
	defer file.Close()
	frame := make([]byte, frameBytes)
	for part := range slices.Chunk(body, frameBytes-headerBytes) {
		if encode(frame, more, part); ioctl(file, send, frame) != nil {
			return ErrNotMounted
		}
	}
	for {
		if err := ioctl(file, receive, frame); err != nil {
			return workspace.Errorf(workspace.Unavailable, "the mount has stopped answering: %v", err)
		}
		switch kind, data := decode(frame); kind {
		case done:
			return nil
		case failed:
			failure := &workspace.Error{Message: string(data)}
			_ = json.Unmarshal(data, failure) // one that was cut short is still worth showing
			return failure
		default:
			if _, err := reply.Write(data); err != nil {
				return err
			}
		}
	}
}

func ioctl(file *os.File, command uintptr, frame []byte) error {
	for {
		_, _, errno := syscall.Syscall(syscall.SYS_IOCTL, file.Fd(), command, uintptr(unsafe.Pointer(&frame[0])))
		if errno == 0 {
			return nil
		} else if errno != syscall.EINTR {
			return errno
		}
	}
}
