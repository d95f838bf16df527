package lease

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

func TestACloseEndsNothingThatALaterOpeningHasUsed(t *testing.T) {
	const closing, other = 11, 22
	for name, test := range map[string]struct {
		uses  []uint64
		heard uint64
		ends  bool
	}{
		"its own":                        {[]uint64{closing}, 1, true},
		"its own, unanswered":            {[]uint64{closing}, 0, true},
		"one that it came from":          {[]uint64{other, closing}, 1, true},
		"that of a home":                 {[]uint64{0}, 0, true},
		"one that a successor shares":    {[]uint64{closing, other}, 1, false},
		"the same after a late acquire":  {[]uint64{closing, other, closing}, 1, false},
		"a successor's":                  {[]uint64{other, 0}, 0, false},
		"the same before a late acquire": {[]uint64{other, closing}, 0, false},
	} {
		c, detach := newCell(t), &wire.Detach{Crashed: true, Openings: &test.heard}
		for _, opening := range test.uses {
			attach := standBy(1, 0)
			attach.Opening = opening
			detach.Attachment = c.ok(attach).Attachment
		}
		c.restart()
		c.do(&wire.Operation{Session: 1, Opening: closing, Kind: &wire.Operation_Detach{Detach: detach}})
		_, attached := c.Session(1)
		require.Equal(t, test.ends, !attached, name)
	}
}
