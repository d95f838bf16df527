package reads

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/process/budget"
)

func TestCompanyLastsAWhile(t *testing.T) {
	var c company
	now := time.Now()
	require.False(t, c.call("a", now))
	require.False(t, c.call("a", now))
	require.True(t, c.call("b", now))
	require.True(t, c.call("a", now.Add(companyFor/2)))
	require.True(t, c.call("a", now.Add(companyFor-1)))
	require.False(t, c.call("a", now.Add(companyFor)))
}

func TestCrowdIsPacedOnlyInCompany(t *testing.T) {
	s := &Server{}
	r := &read{reader: reader{connection: "crowd"}, server: s, shares: shares{calls: budget.NewTree(1 << 30)}, path: []string{"crowd"}}
	for range crowdCalls + 1 {
		_, err := r.admit()
		require.NoError(t, err)
	}
	r.book(time.Hour)
	require.Zero(t, r.book(time.Hour))
	s.company.call("neighbour", time.Now().Add(time.Hour))
	r.book(time.Hour)
	require.Positive(t, r.book(time.Hour))
}
