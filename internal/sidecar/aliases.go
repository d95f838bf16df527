package sidecar

import (
	"context"

	"example.com/kestrel/client"
)

type aliasChange struct {
	Add    []string `json:"add"`
	Remove []string `json:"remove"`
	Take   []struct {
		Prefix string `json:"prefix"`
		First  uint64 `json:"first"`
		Last   uint64 `json:"last"`
	} `json:"take"`
}

// change is nil for nil.
func (a *aliasChange) change() *client.Aliases {
	if a == nil {
		return nil
	}
	change := &client.Aliases{Add: a.Add, Remove: a.Remove}
	for _, pool := range a.Take {
		change.Take = append(change.Take, client.Numbers(pool))
	}
	return change
}

// aliasedVersion stands for the version in the result of a write that changes aliases.
func aliasedVersion(lease *client.Lease, version uint64) object {
	return object{"version": version, "aliases": notNull(lease.Aliases())}
}

func writeResult(batch []client.Mutation, versions []uint64) []any {
	results := make([]any, len(versions))
	for i, version := range versions {
		if results[i] = version; batch[i].Aliases != nil {
			results[i] = aliasedVersion(batch[i].Lease, version)
		}
	}
	return results
}

func (c *connection) resolve(ctx context.Context, r *request) (any, error) {
	found, err := c.Client.Resolve(ctx, r.Key)
	return recordOf(found), err
}
