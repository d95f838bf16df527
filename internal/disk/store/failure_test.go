package store

import (
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/shared/durable"
)

// damageOnlyTable closes the store and spoils its table's footer. The size stays, since Pebble checks that first.
func (d *disk) damageOnlyTable() (path string) {
	tables := d.tableFiles()
	require.Len(d.t, tables, 1)
	d.close()
	data, err := os.ReadFile(tables[0])
	require.NoError(d.t, err)
	require.NoError(d.t, flip(tables[0], data, len(data)-1))
	return tables[0]
}

func TestDamageThatOpenReadsIsItsError(t *testing.T) {
	for name, write := range map[string]replica.StateWrite{
		"the live state":      {Live: true},
		"a copy that came in": {Generation: 1, Clear: true},
	} {
		t.Run(name, func(t *testing.T) {
			d := newDisk(t)
			d.append(1, 1, 1)
			d.save(write, 1, "key")
			table := d.damageOnlyTable()
			require.ErrorIs(t, d.open(), ErrCorrupt)
			require.ErrorIs(t, d.open(), ErrCorrupt, "the first attempt has released the files")
			require.FileExists(t, table)
		})
	}
}

func TestDamageThatPebbleFindsDuringOpenIsItsError(t *testing.T) {
	d := newDisk(t)
	// Open reads nothing of this generation, but Pebble collects every table's statistics.
	d.save(replica.StateWrite{Generation: 5}, 0, "key")
	table := d.damageOnlyTable()
	var attempts atomic.Int32
	d.config.Shared = NewShared(t.TempDir(), 64<<20, d.config.Logger)
	t.Cleanup(d.config.Shared.Stop)
	d.config.Shared.files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpOpen && op.Path == table {
			attempts.Add(1)
		}
		return nil
	}))
	// Open syncs a new mark's folder, and is held there. Pebble has reported the damage once it tries again.
	d.config.DurableMark, d.config.MarkFile = true, filepath.Join(t.TempDir(), "marks", "mark")
	durable.Observer.Store(new(func(path string) {
		for path == filepath.Dir(d.config.MarkFile) && attempts.Load() < 2 {
			runtime.Gosched()
		}
	}))
	defer durable.Observer.Store(nil)
	require.ErrorIs(t, d.open(), ErrCorrupt)
}
