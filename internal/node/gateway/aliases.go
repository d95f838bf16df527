package gateway

import (
	"cmp"
	"context"
	"slices"
	"strings"
	"time"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/net/aliases"
	"example.com/kestrel/internal/net/route"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/shared/limits"
	"example.com/kestrel/internal/shared/reservation"
)

// checkAliases is for a mutation that changes some. To lose an alias needs no right but the record's.
func (g *Server) checkAliases(who caller, batch *kestrelv1.BatchRequest, m *kestrelv1.Mutation) error {
	change, count := m.Aliases, 0
	for _, other := range batch.Mutations {
		count += len(other.Aliases.GetAdd()) + len(other.Aliases.GetRemove()) + len(other.Aliases.GetTake())
	}
	switch {
	case m.Delete:
		return failure.Invalid("%s: a delete changes no aliases, but ends them all", m.Key)
	case count > limits.BatchAliases:
		return failure.Invalid("the batch changes %d aliases; the limit is %d", count, limits.BatchAliases)
	case len(change.Take) > limits.RecordAliases:
		return failure.Invalid("%s: %d numbers are over the limit of %d aliases for one record", m.Key, len(change.Take), limits.RecordAliases)
	}
	if err := failure.OfInput(limits.Aliases(change.Add), limits.Aliases(change.Remove)); err != nil {
		return err
	}
	for _, alias := range change.Add {
		if err := cmp.Or(checkAliasKey(who, alias), checkAddedOnce(batch, m, alias), g.checkAliasRealm(m.Key, alias)); err != nil {
			return err
		}
	}
	for _, pool := range change.Take {
		if err := cmp.Or(failure.OfInput(limits.Numbers(pool.GetPrefix(), pool.GetFirst(), pool.GetLast())), checkAliasKey(who, pool.GetPrefix())); err != nil {
			return err
		}
		if err := g.checkAliasRealm(m.Key, pool.GetPrefix()); err != nil {
			return err
		}
	}
	return g.needsFormat8("an alias")
}

func checkAliasKey(who caller, key string) error {
	if strings.HasPrefix(key, reservation.HomePrefix(limits.HomeOf(key))) {
		return failure.Invalid("%q lies among the reservations, and so cannot be an alias", key)
	}
	return who.MayUseKey(key)
}

func checkAddedOnce(batch *kestrelv1.BatchRequest, m *kestrelv1.Mutation, alias string) error {
	for _, other := range batch.Mutations {
		switch {
		case other.Key == alias:
			return failure.Invalid("%q is a record of the same write, and so cannot be an alias", alias)
		case slices.Contains(other.Aliases.GetRemove(), alias):
			return failure.Invalid("the alias %q is both removed and added: remove it in an earlier write", alias)
		case other != m && slices.Contains(other.Aliases.GetAdd(), alias):
			return failure.Invalid("the alias %q is added to two records", alias)
		}
	}
	return nil
}

// afterClaims returns an operation that can be submitted at once. One that adds aliases it starts itself.
func (g *Server) afterClaims(op *route.Operation) *route.Operation {
	if op.Refusal != "" || !aliases.Claims(op.Body) {
		return op
	}
	go g.aliases.Run(op)
	return nil
}

// Resolve implements kestrelv1.OwnershipServer.
func (g *Server) Resolve(ctx context.Context, request *kestrelv1.ResolveRequest) (_ *kestrelv1.GetResponse, err error) {
	defer func(started time.Time) { g.metrics.observe("get", started, err) }(time.Now())
	g.busy.Add(1)
	defer g.busy.Add(-1)
	return g.reads.Resolve(ctx, request)
}
