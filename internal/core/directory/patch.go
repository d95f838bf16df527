package directory

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"example.com/kestrel/internal/wire"
)

// ErrMisfit says that a patch is damaged, or was made from another map.
var ErrMisfit = errors.New("the patch does not fit the map")

// Diff returns what turns one version of a map into a later one. A repair changes a few of a map's thousands
// of entries, and every node of the fleet must hear of it.
func Diff(old, next *wire.Map) *wire.MapPatch {
	changed := shallowCopy(next)
	patch := &wire.MapPatch{Base: old.Version, Changed: changed, Checksum: xxhash.Sum64(wire.Encode(next))}
	changed.Quorums, patch.Quorums = diffList(old.Quorums, next.Quorums)
	changed.Homes, patch.Homes = diffList(old.Homes, next.Homes)
	changed.Sites, patch.Sites = diffList(old.Sites, next.Sites)
	changed.Charters, patch.Charters = diffList(old.Charters, next.Charters)
	return patch
}

// Patched returns the later map, which shares the entries that did not change.
func Patched(old *wire.Map, patch *wire.MapPatch) (*wire.Map, error) {
	if old == nil || patch.Changed == nil || patch.Base != old.Version {
		return nil, ErrMisfit
	}
	next := shallowCopy(patch.Changed)
	next.Quorums = patchList(old.Quorums, next.Quorums, patch.Quorums)
	next.Homes = patchList(old.Homes, next.Homes, patch.Homes)
	next.Sites = patchList(old.Sites, next.Sites, patch.Sites)
	next.Charters = patchList(old.Charters, next.Charters, patch.Charters)
	if xxhash.Sum64(wire.Encode(next)) != patch.Checksum {
		return nil, ErrMisfit
	}
	return next, nil
}

// OnlyVotersChanged reports whether a later atlas differs in nothing but the voters of its groups.
func OnlyVotersChanged(old, next Atlas) bool {
	return slices.EqualFunc(old, next, func(old, next *wire.Map) bool {
		if old == next {
			return true
		}
		a, b := shallowCopy(old), shallowCopy(next)
		a.Version, a.Quorums, b.Quorums = b.Version, nil, nil
		return proto.Equal(a, b) && slices.EqualFunc(old.Quorums, next.Quorums, func(a, b *wire.Quorum) bool {
			return a.Group == b.Group && a.Creating == b.Creating
		})
	})
}

func shallowCopy(m *wire.Map) *wire.Map {
	copied := &wire.Map{}
	m.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		copied.ProtoReflect().Set(field, value)
		return true
	})
	return copied
}

type entry interface {
	comparable
	MarshalVT() ([]byte, error)
}

// diffList compares by place. From a b c to a x c d, the entries x and d have changed, at places 1 and 3.
func diffList[E entry](old, next []E) (changed []E, where *wire.MapPatch_List) {
	where = &wire.MapPatch_List{Length: uint32(len(next))}
	for i, e := range next {
		if i < len(old) && (e == old[i] || bytes.Equal(wire.Encode(e), wire.Encode(old[i]))) {
			continue
		}
		changed = append(changed, e)
		where.Places = append(where.Places, uint32(i))
	}
	return changed, where
}

// patchList passes over what makes no sense, for the checksum to find.
func patchList[E entry](old, changed []E, where *wire.MapPatch_List) []E {
	next := slices.Clone(old[:min(uint32(len(old)), where.GetLength())])
	for i := range min(len(changed), len(where.GetPlaces())) {
		switch place := where.Places[i]; {
		case place < uint32(len(next)):
			next[place] = changed[i]
		case place == uint32(len(next)):
			next = append(next, changed[i])
		}
	}
	return next
}
