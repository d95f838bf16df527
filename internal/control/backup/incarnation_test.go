package backup

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/core/directory"
	"example.com/kestrel/internal/core/group"
	"example.com/kestrel/internal/net/route"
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

func TestAClusterAwaitsTheLastPartOfItsRestore(t *testing.T) {
	root := &wire.Map{Group: uint64(group.Root), Version: 1, AwaitsRestore: true}
	for _, more := range []bool{true, true, false} {
		change, err := planRestore(nil, root, &kestrelv1.BeginRestoreRequest{Source: 9, Generation: 1, Summary: &kestrelv1.BackupSummary{}, More: more})
		require.NoError(t, err)
		change.Version = root.Version
		root, err = directory.Changed(root, change)
		require.NoError(t, err)
		require.Equal(t, more, root.AwaitsRestore)
	}
}
