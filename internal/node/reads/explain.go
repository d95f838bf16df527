package reads

import (
	"context"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/node/failure"
	"example.com/kestrel/internal/wire"
)

// Explainer gives the way of a write to a cell from a record's owner, which may be empty. It returns nil if the cell's leader does not answer.
type Explainer func(ctx context.Context, cell group.ID, owner string) *kestrelv1.Explanation

// explain finds the record's owner by a list, which brings no value.
func (s *Server) explain(ctx context.Context, home, key string) (*kestrelv1.Explanation, error) {
	if s.config.Explain == nil {
		return nil, failure.New(kestrelv1.Failure_REFUSED, "this node explains no writes")
	}
	listed, err := s.query(ctx, home, listQuery(&wire.ListQuery{Prefix: key, Limit: 1}))
	if err != nil {
		return nil, err
	}
	owner := ""
	if len(listed.Records) > 0 && listed.Records[0].Key == key {
		owner = listed.Records[0].Owner
	}
	if explanation := s.config.Explain(ctx, listed.cell, owner); explanation != nil {
		return explanation, nil
	}
	return nil, failure.New(kestrelv1.Failure_REFUSED, "%v serves, but its leader does not answer this node directly: ask another, or see kestrel status", listed.cell)
}
