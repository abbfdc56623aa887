package api

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/kestrel-works/mews/workspace"
)

// A Protocol is one version of what callers and nodes say to each other. Each call names it
// in a header. The version changes only when an older reader would misunderstand a message,
// and not for a new field that it can safely ignore.
type Protocol struct {
	Header, Version string
	// Refusal is the kind of error for a call in any other version.
	Refusal workspace.ErrorKind
}

var (
	// ClientProtocol is that of the .proto files here, as gRPC or as JSON.
	ClientProtocol = Protocol{"mews-version", "3", workspace.Invalid}
	// PeerProtocol is that between nodes, with the commands in their logs and the snapshots that they send.
	// A node of another version counts as down, so its peers turn to others, and no client is blamed.
	PeerProtocol = Protocol{"mews-peer-version", "7", workspace.Unavailable}
)

// Announce makes a connection name the protocol in every call.
func (p Protocol) Announce() grpc.DialOption {
	return grpc.WithPerRPCCredentials(announcement{p.Header: p.Version})
}

type announcement map[string]string

func (a announcement) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return a, nil
}

func (announcement) RequireTransportSecurity() bool { return false }

// Check refuses any version but ours.
func (p Protocol) Check(version string) error {
	if version != p.Version {
		return workspace.Errorf(p.Refusal, "the caller speaks %s %.20q, and this node only %q; run the same version of mews on both", p.Header, version, p.Version)
	}
	return nil
}

// CheckVersions refuses a call that names a version other than ours. One that names none, as from curl, means ours.
func CheckVersions(header metadata.MD) error {
	for _, p := range [...]Protocol{ClientProtocol, PeerProtocol} {
		for _, version := range header[p.Header] {
			if err := p.Check(version); err != nil {
				return err
			}
		}
	}
	return nil
}
