// Package peerpb is what nodes ask of each other, apart from replication.
package peerpb

import "github.com/kestrel-works/mews/api"

// Sheddable reports whether r is a read, which an overloaded node refuses before anything else.
func (r *Request) Sheddable() bool {
	switch r.Op.(type) {
	case *Request_Get, *Request_Scan, *Request_GetChunk:
		return true
	}
	return false
}

// Small reports whether r and its answer are likely to be, and to take no time.
func (r *Request) Small() bool {
	switch op := r.Op.(type) {
	case *Request_Get:
		return !op.Get.Content && len(op.Get.Keys) <= 1000 || len(op.Get.Keys) == 1
	case *Request_Scan:
		return op.Scan.Detail == api.ListRequest_NAMES
	case *Request_Validate, *Request_Command, *Request_Timestamps:
		return r.SizeVT() <= 128<<10
	}
	return false
}
