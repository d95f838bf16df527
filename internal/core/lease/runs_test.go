package lease

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/wire"
)

// countingTable counts reads of the table, and the values that they fetch.
type countingTable struct {
	memoryTable
	keys           []string
	reads, fetched int
}

func (t *countingTable) Get(key string) ([]byte, bool) {
	t.reads, t.fetched = t.reads+1, t.fetched+1
	return t.memoryTable.Get(key)
}

func (t *countingTable) ReadAhead(prefix, from string, bytes int, visit func(string, []byte)) {
	if t.keys == nil {
		t.keys = slices.Sorted(maps.Keys(t.memoryTable))
	}
	for i, _ := slices.BinarySearch(t.keys, from); i < len(t.keys) && strings.HasPrefix(t.keys[i], prefix) && bytes > 0; i++ {
		key := t.keys[i]
		visit(key, t.memoryTable[key])
		t.fetched, bytes = t.fetched+1, bytes-len(key)-len(t.memoryTable[key])
	}
	t.reads++
}

func TestAListReadsRunsOfValuesOnlyWhereTheyLieTogether(t *testing.T) {
	const records, size = 1000, 900
	c := newCell(t)
	for i := range records {
		key := fmt.Sprintf("h/%04d", i)
		c.ok(write(&wire.Mutation{Key: key, Fence: c.take(uint64(1+min(i%20, 1)), key), Value: fmt.Appendf(nil, "%*s", size, key)}))
	}
	c.restart()
	list := func(query *wire.ListQuery, want int) *countingTable {
		table := &countingTable{memoryTable: c.memory}
		c.table, query.Prefix, query.Values = table, "h/", true
		answer, _ := c.ask(&wire.Query{Kind: &wire.Query_List{List: query}})
		require.Len(t, answer.Records, want)
		for _, record := range answer.Records {
			require.Equal(t, fmt.Sprintf("%*s", size, record.Key), string(record.Value))
		}
		return table
	}
	require.Less(t, list(&wire.ListQuery{}, records).reads, 20)
	require.Equal(t, 5, list(&wire.ListQuery{Limit: 5}, 5).fetched)
	require.Less(t, list(&wire.ListQuery{Owner: "b"}, records/20).fetched, records/5)
}

func TestOnlyARecycledAnswerIsOverwritten(t *testing.T) {
	c := newCell(t)
	for _, key := range []string{"h/1", "h/2"} {
		c.ok(write(&wire.Mutation{Key: key, Fence: c.take(1, key), Value: fmt.Appendf(nil, "%*s", 2*recycledBytes, key)}))
	}
	get := func(key string) []byte {
		answer, _ := c.Query(wire.Encode(&wire.Query{Kind: &wire.Query_Get{Get: key}}))
		return answer
	}
	first, second := get("h/1"), get("h/2")
	wantFirst, wantSecond := slices.Clone(first), slices.Clone(second)
	c.Recycle(first)
	again := get("h/2")
	require.Same(t, &first[0], &again[0])
	require.Equal(t, wantFirst, get("h/1"))
	require.Equal(t, wantSecond, again)
	require.Equal(t, wantSecond, second)
}
