package apiwire

import (
	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/wire"
)

// AliasChange is a cell's form of the API's, with nothing claimed yet. Nil stays nil.
func AliasChange(public *kestrelv1.AliasChange) *wire.AliasChange {
	if public == nil {
		return nil
	}
	change := &wire.AliasChange{Add: public.Add, Remove: public.Remove}
	for _, pool := range public.Take {
		change.Take = append(change.Take, &wire.AliasChange_Take{Numbers: &wire.Numbers{Prefix: pool.GetPrefix(), First: pool.GetFirst(), Last: pool.GetLast()}})
	}
	return change
}

// PublicAliasLists is the API's form of a cell's.
func PublicAliasLists(lists []*wire.AliasList) (public []*kestrelv1.AliasList) {
	for _, list := range lists {
		public = append(public, &kestrelv1.AliasList{Aliases: list.Aliases})
	}
	return public
}
