// Package peerpb is what nodes ask of each other, apart from replication.
package peerpb

// Sheddable reports whether r is a read, which an overloaded node refuses before anything else.
func (r *Request) Sheddable() bool {
	switch r.Op.(type) {
	case *Request_Get, *Request_Scan, *Request_GetChunk, *Request_Chronicle, *Request_Recall, *Request_Search:
		return true
	}
	return false
}

// SmallBytes is about the most memory that the answer to a small Chronicle or Recall takes.
const SmallBytes = 512 << 10
