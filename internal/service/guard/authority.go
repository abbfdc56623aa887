package guard

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/binary"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"github.com/kestrel-works/mews/api"
	"github.com/kestrel-works/mews/internal/state/statepb"
	"github.com/kestrel-works/mews/workspace"
)

// An Authority is a cluster's one secret: the key of its certificate authority. Every node has it.
// It signs the nodes' certificates, and proves tokens, seals and who owns a transaction.
type Authority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	secret      []byte // the key, encoded
}

// NewAuthority makes the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader) // browsers take no newer kind
	if err != nil {
		return nil, err
	}
	self := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "mews cluster " + rand.Text()[:8]},
		NotBefore: time.Now().AddDate(0, 0, -1), NotAfter: time.Now().AddDate(100, 0, 0),
		IsCA: true, BasicConstraintsValid: true, MaxPathLenZero: true, KeyUsage: x509.KeyUsageCertSign,
	}
	certificate, err := x509.CreateCertificate(rand.Reader, self, self, key.Public(), key)
	if err != nil {
		return nil, err
	}
	secret, err := x509.MarshalECPrivateKey(key)
	if err != nil {
		return nil, err
	}
	return authorityOf(certificate, secret)
}

// ParseAuthority is the inverse of [Authority.PEM].
func ParseAuthority(text []byte) (*Authority, error) {
	certificate, rest := pem.Decode(text)
	secret, _ := pem.Decode(rest)
	if certificate == nil || secret == nil {
		return nil, errors.New("it is not a certificate followed by its key")
	}
	return authorityOf(certificate.Bytes, secret.Bytes)
}

func authorityOf(certificate, secret []byte) (a *Authority, err error) {
	a = &Authority{secret: secret}
	if a.certificate, err = x509.ParseCertificate(certificate); err != nil {
		return nil, err
	}
	if a.key, err = x509.ParseECPrivateKey(secret); err != nil {
		return nil, err
	}
	if !a.key.PublicKey.Equal(a.certificate.PublicKey) {
		return nil, errors.New("the key is not the certificate's")
	}
	return a, a.certificate.CheckSignatureFrom(a.certificate)
}

// PEM is the certificate, and then the key.
func (a *Authority) PEM() []byte {
	return slices.Concat(a.CertificatePEM(), pem.EncodeToMemory(&pem.Block{Type: "EC PRIVATE KEY", Bytes: a.secret}))
}

// CertificatePEM is the public half, for curl and browsers.
func (a *Authority) CertificatePEM() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Raw})
}

// Pin is what the authority's tokens know it by.
func (a *Authority) Pin() api.Pin { return api.PinOf(a.certificate) }

// Certify makes a node a key, and a certificate that is good for a year for the host of its address.
func (a *Authority) Certify(addr string, now time.Time) (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(addr)
	node := &x509.Certificate{
		Subject:   pkix.Name{CommonName: host},
		NotBefore: now.AddDate(0, 0, -1), NotAfter: now.AddDate(1, 0, 0),
		DNSNames: []string{"localhost"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
		KeyUsage: x509.KeyUsageDigitalSignature, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
	if ip := net.ParseIP(host); ip != nil {
		node.IPAddresses = append(node.IPAddresses, ip)
	} else {
		node.DNSNames = append(node.DNSNames, host)
	}
	signed, err := x509.CreateCertificate(rand.Reader, node, a.certificate, key.Public(), a.key)
	if err != nil {
		return nil, fmt.Errorf("making a certificate for %s: %w", host, err)
	}
	return &tls.Certificate{Certificate: [][]byte{signed, a.certificate.Raw}, PrivateKey: key}, nil
}

// prove returns what nobody without the key could work out from these. No proof serves for another purpose or identity.
func (a *Authority) prove(purpose, identity string, of []byte) []byte {
	mac := hmac.New(sha256.New, a.secret)
	mac.Write(slices.Concat([]byte(purpose), []byte{0}, []byte(identity), []byte{0}, of))
	return mac.Sum(nil)[:api.ProofBytes]
}

// TopicKey is the secret with which the nodes hash paths for notices. Without an authority, it is zero.
func (a *Authority) TopicKey() (key [16]byte) {
	if a != nil {
		copy(key[:], a.prove("topics", "", nil))
	}
	return key
}

// LongestTTL is the most that a token can last.
const LongestTTL = 2 * 365 * 24 * time.Hour

// A token fits in the table which spares HTTP/2 from sending it with each call.
const longestClaims, longestToken, longestKeyDir = 2800, 4096, 1024

// Issue makes a token. Its issued is a timestamp, or zero if there is no cluster to ask for one.
func (a *Authority) Issue(asked *api.Grant, now time.Time, ttl time.Duration, issued workspace.Timestamp) (string, error) {
	grant := &api.Grant{
		Identity: asked.GetIdentity(), Read: asked.GetRead(), Write: asked.GetWrite(), Admin: asked.GetAdmin(), Join: asked.GetJoin(),
		Id: randomID(), Expires: now.Add(ttl).Unix(), Issued: uint64(issued), TtlS: uint32(ttl / time.Second), AfterRevocation: asked.GetAfterRevocation(),
	}
	if issued == 0 && grant.Admin && len(asked.KeyDir) <= longestKeyDir {
		grant.KeyDir = asked.KeyDir
	}
	if _, err := newCaller(a, grant); err != nil {
		return "", err
	}
	claims := statepb.Encode(grant)
	switch {
	case ttl < time.Second || ttl > LongestTTL:
		return "", workspace.Errorf(workspace.Invalid, "a token lasts from a second to two years, not %v", ttl)
	case len(claims) > longestClaims:
		return "", workspace.Errorf(workspace.TooLarge, "the paths are over the limit of %d bytes in one token; name directories above them", longestClaims)
	}
	return a.sign(claims), nil
}

// randomID is never zero.
func randomID() uint64 {
	var id [8]byte
	rand.Read(id[:])
	return binary.BigEndian.Uint64(id[:]) | 1
}

// ProveKey makes a token that allows everything, and that a node honours without asking anyone, whatever its clock says.
// It stands for the key itself, so it must never be printed or saved: a command makes one, uses it, and forgets it.
func (a *Authority) ProveKey() string {
	return a.sign(statepb.Encode(&api.Grant{Identity: "key-holder", Admin: true, Join: true, KeyInHand: true}))
}

func (a *Authority) sign(claims []byte) string {
	return api.Token{Pin: a.Pin(), Claims: claims, Proof: a.prove("token", "", claims)}.String()
}

// verify does not ask if the token is still good.
func (a *Authority) verify(text string) (*Caller, error) {
	token, grant, err := api.ParseToken(text)
	if err != nil {
		return nil, err
	}
	if token.Pin != a.Pin() || !hmac.Equal(token.Proof, a.prove("token", "", token.Claims)) {
		return nil, workspace.Errorf(workspace.Unauthenticated, "this cluster did not issue the token; ask its operator for one")
	}
	return newCaller(a, grant)
}
