package main

import (
	"context"
	"crypto/tls"
)

// cipherAt names the cipher that a client with this configuration ends up with.
func cipherAt(ctx context.Context, addr string, config *tls.Config) (string, error) {
	conn, err := (&tls.Dialer{Config: config}).DialContext(ctx, "tcp", addr)
	if err != nil {
		return "", err
	}
	defer conn.Close()
	return tls.CipherSuiteName(conn.(*tls.Conn).ConnectionState().CipherSuite), nil
}
