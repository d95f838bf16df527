package backupfile

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"example.com/kestrel/api/kestrelv1"
)

// modelRecord's value is its fill, repeated so often.
type modelRecord struct {
	fill                 byte
	size                 int
	version, fence       uint64
	pool, bundle, origin string
	lot                  uint64
}

func (r modelRecord) public(key string) *kestrelv1.Record {
	return &kestrelv1.Record{Key: key, Value: bytes.Repeat([]byte{r.fill}, r.size), Version: r.version, Fence: r.fence, Pool: r.pool, Bundle: r.bundle}
}

func (r modelRecord) heritage() *kestrelv1.Heritage {
	return &kestrelv1.Heritage{Origin: r.origin, Lot: r.lot}
}

// modelHome makes a home's changes, as a feed would give them.
type modelHome struct {
	name, region string
	revision     uint64
	records      map[string]modelRecord
}

func (h *modelHome) draw(t *rapid.T) *kestrelv1.FeedBatch {
	batch := &kestrelv1.FeedBatch{Home: h.name, Region: rapid.SampledFrom([]string{"", "east", "west"}).Draw(t, "region")}
	h.region = cmp.Or(batch.Region, h.region)
	for _, n := range rapid.SliceOfNDistinct(rapid.IntRange(0, 5), 1, 3, rapid.ID).Draw(t, "keys") {
		h.revision++
		key, change := fmt.Sprint(h.name, "/", n), &kestrelv1.Change{Kind: kestrelv1.Change_Kind(rapid.IntRange(0, 2).Draw(t, "kind")), Revision: h.revision}
		r, exists := h.records[key]
		if !exists || change.Kind == kestrelv1.Change_OWNER {
			r.fence, r.pool = h.revision, fmt.Sprint("pool-", h.revision)
			r.bundle, r.origin, r.lot = "chain", fmt.Sprint("origin-", h.revision), h.revision
			change.Kind, change.Record, change.Heritage = kestrelv1.Change_OWNER, r.public(key), r.heritage()
			change.Record.Value = nil
		} else {
			r.version, r.fill, r.size = r.version+1, byte(h.revision), rapid.SampledFrom([]int{1, 9, 100, 800_000}).Draw(t, "size")
			change.Record = r.public(key)
			change.Record.Pool = ""
		}
		h.records[key] = r
		if change.Kind == kestrelv1.Change_DELETE {
			delete(h.records, key)
		}
		batch.Changes, batch.Position = append(batch.Changes, change), fmt.Sprint(h.revision)
	}
	return batch
}

// relabel changes each record's pool and origin at the present revision.
func (h *modelHome) relabel() *kestrelv1.FeedBatch {
	batch := &kestrelv1.FeedBatch{Home: h.name}
	for key, r := range h.records {
		r.pool, r.origin = "relabelled", ""
		h.records[key] = r
		batch.Changes = append(batch.Changes, &kestrelv1.Change{
			Kind: kestrelv1.Change_OWNER, Revision: h.revision, Relabelled: true, Record: modelRecord{version: r.version, fence: r.fence, pool: r.pool, bundle: r.bundle}.public(key), Heritage: r.heritage(),
		})
	}
	return batch
}

// backUp gives each record a page of its own.
func (h *modelHome) backUp(t require.TestingT, path string) *File {
	page := &kestrelv1.BackupPage{Home: h.name}
	frames := []*kestrelv1.BackupFrame{{Kind: &kestrelv1.BackupFrame_Page{Page: page}}}
	for _, key := range slices.Sorted(maps.Keys(h.records)) {
		r := h.records[key].public(key)
		page.Records, page.Next = []*kestrelv1.BackupRecord{{Key: key, Value: r.Value, Version: r.Version, Fence: r.Fence, Pool: r.Pool, Bundle: r.Bundle}}, key
		page.Records[0].Origin, page.Records[0].Lot = h.records[key].origin, h.records[key].lot
		page = &kestrelv1.BackupPage{Home: h.name, After: key}
		frames = append(frames, &kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Page{Page: page}})
	}
	frames = append(frames, &kestrelv1.BackupFrame{Kind: &kestrelv1.BackupFrame_Summary{Summary: &kestrelv1.BackupSummary{
		LotsByHolder: true, Fence: h.revision, Homes: []*kestrelv1.BackupHome{{Name: h.name, Records: uint64(len(h.records)), Revision: h.revision}},
	}}})
	require.NoError(t, Write(path, func() (next *kestrelv1.BackupFrame, _ error) {
		next, frames = frames[0], frames[1:]
		return next, nil
	}))
	file, err := Open(path)
	require.NoError(t, err)
	return file
}

func TestABackupWithItsChangesIsTheLatestState(t *testing.T) {
	root := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		dir, err := os.MkdirTemp(root, "")
		require.NoError(t, err)
		defer os.RemoveAll(dir)
		path := filepath.Join(dir, "changes")
		old, added := &modelHome{name: "old", records: map[string]modelRecord{}}, &modelHome{name: "added", records: map[string]modelRecord{}}
		var batches []*kestrelv1.FeedBatch
		change := func(h *modelHome) {
			for range rapid.IntRange(1, 8).Draw(t, "batches") {
				batches = append(batches, h.draw(t))
			}
		}
		change(added)
		batches, added.region = nil, ""
		change(old)
		base := old.backUp(t, filepath.Join(dir, "base"))
		defer base.Close()
		if rapid.Bool().Draw(t, "relabelled at the backup's revision") {
			batches = append(batches, old.relabel())
		}
		change(old)
		for _, key := range slices.Sorted(maps.Keys(added.records)) {
			batches = append(batches, &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_SNAPSHOT, Home: added.name, Changes: []*kestrelv1.Change{{Record: added.records[key].public(key), Heritage: added.records[key].heritage()}}})
		}
		want, synced := maps.Clone(old.records), rapid.Bool().Draw(t, "the new home's snapshot ends")
		if synced {
			batches = append(batches, &kestrelv1.FeedBatch{Kind: kestrelv1.FeedBatch_SYNCED, Home: added.name})
			change(added)
			maps.Copy(want, added.records)
		}

		cursor := map[string]string{old.name: "0"}
		startChanges(t, path, base, cursor)
		for part := range slices.Chunk(batches, rapid.IntRange(8, 30).Draw(t, "batches between crashes")) {
			changes, resumed, err := ResumeChanges(path, base.Source)
			require.NoError(t, err)
			require.Equal(t, cursor, resumed)
			_, _, err = ResumeChanges(path, base.Source)
			require.ErrorContains(t, err, "another command")
			for _, batch := range part {
				require.NoError(t, changes.Append(batch))
				cursor[batch.Home] = batch.Position
			}
			require.NoError(t, changes.Sync())
			torn := appendBatch(nil, part[0])
			_, err = changes.file.Write(torn[:rapid.IntRange(0, len(torn)-1).Draw(t, "torn at")])
			require.NoError(t, err)
			require.NoError(t, changes.Close())
		}

		var sources []uint64
		for range 2 {
			merged, err := base.Merge(path, false)
			require.NoError(t, err)
			require.Equal(t, want, recordsIn(t, merged))
			for _, home := range merged.Summary.Homes {
				require.Equal(t, home.Name == added.name && !synced, home.Lost)
				require.Equal(t, map[string]string{old.name: old.region, added.name: added.region}[home.Name], home.Region)
			}
			sources = append(sources, merged.Source)
			require.NoError(t, merged.Close())
		}
		require.Equal(t, sources[0], sources[1])

		data, err := os.ReadFile(path)
		require.NoError(t, err)
		lastMark := bytes.LastIndex(data, markPrefix(base.Source)) - frameHeaderBytes
		data[rapid.IntRange(0, lastMark-1).Draw(t, "damaged byte")]++
		require.NoError(t, os.WriteFile(path, data, 0o600))
		require.ErrorIs(t, mergeError(base, path), ErrDamaged)
	})
}

func recordsIn(t require.TestingT, file *File) map[string]modelRecord {
	records := map[string]modelRecord{}
	require.NoError(t, file.Pages(func(page *kestrelv1.BackupPage) error {
		for _, r := range page.Records {
			found := modelRecord{size: len(r.Value), version: r.Version, fence: r.Fence, pool: r.Pool, bundle: r.Bundle, origin: r.Origin, lot: r.Lot}
			if found.size > 0 {
				found.fill = r.Value[0]
			}
			records[r.Key] = found
		}
		return nil
	}))
	return records
}
