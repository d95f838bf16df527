//go:build ignore

// Changes a record's value in the checkpoint of a stopped node's replica, and counts more fences than it has, as if it had applied
// entries that its group never committed. Arguments: the replica's folder, the key and the value.
package main

import (
	"log"
	"log/slog"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/core/replica"
	"example.com/kestrel/internal/disk/store"
	"example.com/kestrel/internal/wire"
)

func must(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	dir, key, value := os.Args[1], "v/"+os.Args[2], os.Args[3]
	marks, err := os.MkdirTemp("/dev/shm", "spoil")
	must(err)
	shared := store.NewShared(dir, 64<<20, slog.Default())
	disk, err := store.Open(store.Config{
		Dir: dir, MarkFile: filepath.Join(marks, "mark"), Shared: shared, Logger: slog.Default(), Finished: func(...func()) {}, Failed: must,
	})
	must(err)
	generation := disk.Open().Identity.Generation
	if _, found := disk.Get(generation, key); !found {
		log.Fatal("no checkpoint has the record")
	}
	encoded, _ := disk.Get(generation, "c")
	cell := &wire.SavedCell{}
	must(cell.UnmarshalVT(encoded))
	cell.Fence += 1000
	changes := []replica.Change{{Key: key, Value: []byte(value)}, {Key: "c", Value: wire.Encode(cell)}}
	view := disk.View(generation)
	checkpoint := view.Checkpoint()
	view.Close()
	disk.Save(replica.StateWrite{Generation: generation, Changes: changes, Checkpoint: checkpoint}, func() {})
	must(disk.Close())
}
