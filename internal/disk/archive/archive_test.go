package archive

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/internal/core/replica"
)

func TestTheNewestIntactBlocksAreKeptWithinTheBudget(t *testing.T) {
	const budget, blockBytes, filesKept = 110_000, 25_000, 2
	root := t.TempDir()
	blockOf := func(topic string, n int) replica.ChangeBlock {
		return replica.ChangeBlock{Topic: topic, After: uint64(10 * n), Last: uint64(10*n + 10), Data: bytes.Repeat([]byte{topic[0], byte(n)}, blockBytes/2)}
	}
	rapid.Check(t, func(t *rapid.T) {
		dir := filepath.Join(root, "history")
		require.NoError(t, os.RemoveAll(dir))
		open := func() *Archive { return New(dir, budget, slog.New(slog.DiscardHandler)) }
		a := open()
		// owed has the path of each of the saves that must be readable.
		owed, saves := map[int]string{}, 0
		t.Repeat(map[string]func(*rapid.T){
			"save": func(*rapid.T) {
				a.Save(7, slices.Values([]replica.ChangeBlock{blockOf("a", saves), blockOf("b", saves)}))
				owed[saves] = a.path(a.newest)
				delete(owed, saves-filesKept)
				saves++
			},
			"restart": func(*rapid.T) { a = open() },
			"damage": func(t *rapid.T) {
				n := saves - rapid.IntRange(1, filesKept).Draw(t, "age")
				data, err := os.ReadFile(owed[n])
				if err != nil {
					return
				}
				at := len(data) - rapid.IntRange(1, len(data)).Draw(t, "from the end")
				data[at]++
				if rapid.Bool().Draw(t, "cut") {
					data = data[:at]
				}
				require.NoError(t, os.WriteFile(owed[n], data, 0o600))
				delete(owed, n)
			},
			"the disk fills": func(t *rapid.T) {
				a.Fit(-budget)
				a.Save(7, slices.Values([]replica.ChangeBlock{blockOf("c", 0)}))
				require.Zero(t, bytesIn(t, dir))
				a.Fit(10 * budget)
				clear(owed)
			},
			"": func(t *rapid.T) {
				require.LessOrEqual(t, bytesIn(t, dir), int64(budget))
				for n := range saves {
					for _, topic := range []string{"a", "b"} {
						if block, found := a.Next(7, topic, uint64(10*n+n%10)); found || owed[n] != "" {
							require.Equal(t, blockOf(topic, n), block)
						}
					}
				}
				_, found := a.Next(8, "a", uint64(10*saves-1))
				require.False(t, found, "another group's block")
			},
		})
	})
}

func bytesIn(t *rapid.T, dir string) (total int64) {
	entries, _ := os.ReadDir(dir)
	for _, entry := range entries {
		info, err := entry.Info()
		require.NoError(t, err)
		total += info.Size()
	}
	return total
}
