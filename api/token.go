package api

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"slices"
	"strings"

	"github.com/kestrel-works/mews/workspace"
)

// A Token says who its bearer is and what they may do. It also names the cluster that
// issued it, so it is all that a client needs to tell that cluster from an impostor.
type Token struct {
	Pin Pin
	// Claims is an encoded Grant, and Proof shows that the cluster wrote it.
	Claims, Proof []byte
}

// TokenPrefix starts every token.
const TokenPrefix = "mews1_"

// ProofBytes is the length of a Token's proof.
const ProofBytes = 16

func (t Token) String() string {
	return TokenPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(t.Pin[:], t.Proof, t.Claims))
}

// ParseToken takes a token apart. Only a node can tell if it is genuine.
func ParseToken(s string) (Token, *Grant, error) {
	const claimsAt = len(Pin{}) + ProofBytes
	text, ours := strings.CutPrefix(strings.TrimSpace(s), TokenPrefix)
	raw, err := base64.RawURLEncoding.Strict().DecodeString(text)
	grant := new(Grant)
	if !ours || err != nil || len(raw) <= claimsAt || grant.UnmarshalVT(raw[claimsAt:]) != nil {
		return Token{}, nil, workspace.Errorf(workspace.Unauthenticated, "that is not a token; use the whole of one that mews init or mews token create printed, from %s on", TokenPrefix)
	}
	return Token{Pin: Pin(raw), Proof: raw[len(Pin{}):claimsAt], Claims: raw[claimsAt:]}, grant, nil
}

// Bearer sends a token with each call. Pass it to grpc.WithPerRPCCredentials.
type Bearer map[string]string

// Bearer returns t's.
func (t Token) Bearer() Bearer { return Bearer{"authorization": "Bearer " + t.String()} }

// GetRequestMetadata implements credentials.PerRPCCredentials.
func (b Bearer) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return b, nil
}

// RequireTransportSecurity implements credentials.PerRPCCredentials.
func (Bearer) RequireTransportSecurity() bool { return true }

// A Pin names a cluster's certificate authority.
type Pin [sha256.Size]byte

// PinOf is the hash of an authority's public key.
func PinOf(authority *x509.Certificate) Pin { return sha256.Sum256(authority.RawSubjectPublicKeyInfo) }

// TLS returns a configuration that talks only to the cluster's nodes. Any of them will do
// for any call, so it checks no host name; and it checks no date, so a wrong clock cannot cut a node off.
func (p Pin) TLS() *tls.Config {
	return &tls.Config{
		MinVersion: tls.VersionTLS13, NextProtos: []string{"h2"},
		InsecureSkipVerify: true, //nolint:gosec // the check below takes the place of the usual one
		VerifyConnection: func(s tls.ConnectionState) error {
			if chain := s.PeerCertificates; len(chain) != 2 || PinOf(chain[1]) != p || chain[0].CheckSignatureFrom(chain[1]) != nil {
				return ErrOtherCluster
			}
			return nil
		},
	}
}

// ErrOtherCluster fails a TLS handshake with anyone who is not a node of the pinned cluster.
var ErrOtherCluster = errors.New("it is not a node of the cluster that issued the token")
