package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/node/route"
	"example.com/kestrel/internal/wire"
)

func TestARestoreWaitsForTheIncarnation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		drawnAt := time.Now().Add(2 * time.Second)
		readRoot := func(context.Context) (*wire.Map, error) {
			if time.Now().Before(drawnAt) {
				return &wire.Map{}, nil
			}
			return &wire.Map{Incarnation: 7}, nil
		}
		impatient, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, awaitIncarnation(impatient, readRoot), route.ErrRefused)
		require.NoError(t, awaitIncarnation(t.Context(), readRoot))
		require.False(t, time.Now().Before(drawnAt))
	})
}
