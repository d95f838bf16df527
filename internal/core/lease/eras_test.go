package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
)

func TestEachEraRaisesTheFencesOnce(t *testing.T) {
	c := newCell(t)
	c.SetFormat(replica.Format060)
	c.SetEra(1)
	require.EqualValues(t, 1, c.take(1, "h/a"))
	c.SetFormat(replica.Format070)
	c.SetEra(1)
	require.EqualValues(t, eraStep+2, c.take(1, "h/b"))
	c.restart()
	c.SetEra(1)
	require.EqualValues(t, eraStep+3, c.take(1, "h/c"))
	c.SetEra(1 << 20)
	require.Less(t, c.take(1, "h/d"), uint64(1)<<GenerationShift)
}
