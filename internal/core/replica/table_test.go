package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// listedDisk has saved some keys, in order, each with the value "old".
type listedDisk struct {
	Disk
	keys []string
}

type listedView struct {
	View
	keys []string
}

func (d listedDisk) View(uint64) View { return listedView{keys: d.keys} }

func (listedView) Close() {}

func (v listedView) Scan(from string, visit func(string, []byte) bool) {
	for _, key := range v.keys {
		if key >= from && !visit(key, []byte("old")) {
			return
		}
	}
}

func TestReadAheadLeavesOutWhatHasChanged(t *testing.T) {
	saved := &table{disk: listedDisk{keys: []string{"a/1", "b/1", "b/2", "b/3", "b/4", "b/5", "b/6", "c/1"}}}
	saved.Set("b/3", []byte("being saved"))
	saved.take()
	saved.Set("b/4", []byte("new"))
	saved.Delete("b/5")
	read := func(from string, bytes int) map[string]string {
		values := map[string]string{}
		saved.ReadAhead("b/", from, bytes, func(key string, value []byte) { values[key] = string(value) })
		return values
	}
	require.Equal(t, map[string]string{"b/2": "old", "b/6": "old"}, read("b/2", 1000))
	require.Equal(t, map[string]string{"b/1": "old"}, read("", 1))
}

func TestTheLastChangeToAnUnreadKeyCounts(t *testing.T) {
	saved := &table{reread: "v/"}
	for _, key := range []string{"v/1", "r/2", "r/1"} {
		saved.Set(key, []byte("first"))
		saved.Delete(key)
	}
	saved.Set("r/1", []byte("last"))
	require.Equal(t, []Change{{"r/1", []byte("last")}, {"r/2", nil}, {"v/1", nil}}, Sorted(saved.take()))
}
