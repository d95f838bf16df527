package query

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/api/kestrelv1"
)

func TestQueriesThatShareATextKeepTheirOwnOrderAndScope(t *testing.T) {
	var cache Cache
	var cached []*Query
	for i := range 1000 {
		q, err := cache.Compile(&kestrelv1.SearchRequest{
			Query: fmt.Sprintf("cpu < %d and gpu > 0 and rack = a", i/4), OrderBy: fmt.Sprint("load", i%2), Sites: []string{"a", "b"}[:i%3],
		})
		require.NoError(t, err)
		require.LessOrEqual(t, len(cache.trees), cachedBytes/entryBytes)
		cached = append(cached, q)
	}
	for _, q := range cached {
		fresh, err := Compile(q.Request)
		require.NoError(t, err)
		require.Equal(t, fresh, q)
	}
}
