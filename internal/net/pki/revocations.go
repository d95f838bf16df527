package pki

import (
	"bytes"
	"crypto/x509"
	"hash/crc32"
	"slices"
)

// Revocations is what a node passes on to others: the signed lists that it has, less those that add nothing.
//
// That is one list as a rule, since each has all of the one before. But an authority's folder that comes
// back from a backup numbers its lists again, so no list is dropped for its number alone.
type Revocations struct {
	// Version rises with each certificate that is revoked, and is zero while none is. Its upper half counts
	// them, and its lower half tells apart two nodes that know of as many. Whichever of two nodes has
	// the lower one takes the other's lists, so both end with all.
	Version uint64
	// Encoded is the lists, as in a RevokedFile.
	Encoded []byte

	lists   []*x509.RevocationList
	serials map[string]bool
}

// Count is how many certificates are revoked.
func (r *Revocations) Count() int { return len(r.serials) }

// gather keeps the lists that one of the authorities has signed, and that revoke something which no newer one does.
func gather(authorities []*x509.Certificate, lists ...*x509.RevocationList) *Revocations {
	r := &Revocations{serials: map[string]bool{}}
	for _, list := range slices.SortedFunc(slices.Values(lists), newestFirst) {
		known := len(r.serials)
		if signedByAny(list, authorities) {
			addSerials(r.serials, list)
		}
		if len(r.serials) > known {
			r.lists = append(r.lists, list)
			r.Encoded = append(r.Encoded, encodeBlock(revokedBlock, list.Raw)...)
		}
	}
	var sum uint32
	for serial := range r.serials {
		sum += crc32.ChecksumIEEE([]byte(serial))
	}
	r.Version = uint64(len(r.serials))<<32 | uint64(sum)
	return r
}

func newestFirst(a, b *x509.RevocationList) int {
	if a.Number != nil && b.Number != nil && a.Number.Cmp(b.Number) != 0 {
		return b.Number.Cmp(a.Number)
	}
	return bytes.Compare(a.Signature, b.Signature)
}

func signedByAny(list *x509.RevocationList, authorities []*x509.Certificate) bool {
	return slices.ContainsFunc(authorities, func(ca *x509.Certificate) bool { return list.CheckSignatureFrom(ca) == nil })
}
