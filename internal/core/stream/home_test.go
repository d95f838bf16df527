package stream

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestATryThatTimesOutStillSaysThatTheHomeWasClosed(t *testing.T) {
	search, late := HomeSearch{Home: "home"}, errors.New("no answer in time")
	require.Equal(t, late, search.Explain(late))
	search.Miss(nil, &wire.HomeState{Restoring: true})
	require.ErrorIs(t, search.Explain(late), late)
	require.ErrorContains(t, search.Explain(late), "closed until it is restored")
}
