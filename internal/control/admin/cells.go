package admin

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/wire"
)

// cellsAtOnce bounds the cells that are given an order together.
const cellsAtOnce = 128

func cellsOf(atlas directory.Atlas) (cells []group.ID) {
	for _, cell := range atlas.Cells() {
		cells = append(cells, cell.ID)
	}
	return cells
}

// toEveryCell commits an operation in each cell. With an error, some may have been missed, and some results are nil.
func (s *Server) toEveryCell(ctx context.Context, operation func() *wire.Operation) ([]*wire.Result, error) {
	atlas, unsure := s.Steward.Maps.Current(ctx)
	cells := cellsOf(atlas)
	results := make([]*wire.Result, len(cells))
	var calls errgroup.Group
	calls.SetLimit(cellsAtOnce)
	for i, cell := range cells {
		calls.Go(func() (err error) {
			results[i], err = s.Steward.Caller.Do(ctx, cell, operation())
			return err
		})
	}
	err := calls.Wait()
	return results, cmp.Or(err, unsure)
}
