package store

import (
	"bytes"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/fstest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/kestrel/internal/core/replica"
)

const block = 4096

// life is a store's history, with what a crash would have left after each step.
type life struct {
	*disk
	// last is the last entry that was acknowledged, and saved the last in a checkpoint.
	last, saved uint64
	images      []fstest.MapFS
}

func (l *life) image() {
	image, dir := fstest.MapFS{}, os.DirFS(l.config.Dir)
	require.NoError(l.t, fs.WalkDir(dir, ".", func(name string, _ fs.DirEntry, _ error) error {
		// Pebble deletes obsolete files in the background.
		if data, err := fs.ReadFile(dir, name); err == nil {
			image[name] = &fstest.MapFile{Data: data}
		}
		return nil
	}))
	l.images = append(l.images, image)
}

// keysUpTo names the entries after one index up to another, as a checkpoint's keys do.
func keysUpTo(after, last uint64) (keys []string) {
	for index := after + 1; index <= last; index++ {
		keys = append(keys, fmt.Sprintf("%03d", index))
	}
	return keys
}

// live takes steps: s installs a snapshot, e appends an entry, v saves a vote, c takes a checkpoint, and r restarts.
func live(t *testing.T, steps string) *life {
	l := &life{disk: newDisk(t)}
	l.config.PostscriptAfter = time.Hour
	l.reopen()
	for _, step := range steps {
		switch step {
		case 's':
			l.last++
			l.identity.Generation++
			l.saved, l.identity.Commit = l.last, l.last
			l.save(replica.StateWrite{Generation: l.identity.Generation, Clear: true}, l.last, keysUpTo(0, l.last)...)
			l.write(replica.LogWrite{Clear: true})
		case 'e':
			// The commit index is saved one write late.
			l.identity.Commit = l.last
			l.last++
			l.append(1, l.last, l.last)
		case 'v':
			l.identity.Term++
			l.write(replica.LogWrite{})
		case 'c':
			commit := l.identity.Commit
			l.save(replica.StateWrite{Generation: l.identity.Generation, Live: true}, commit, keysUpTo(l.saved, commit)...)
			l.saved, l.identity.Commit = commit, l.last
		case 'r':
			l.identity = l.reopen().Identity
		}
		l.image()
	}
	return l
}

// harms lists what may become of a file. Nil stands for its removal.
func harms(data []byte) map[string][]byte {
	harmed := map[string][]byte{"removed": nil}
	used := len(bytes.TrimRight(data, "\x00"))
	offsets := []int{used / 2, used - 1}
	for at := 0; at < used; at += block {
		offsets = append(offsets, at, at+12)
	}
	for _, at := range offsets {
		if at >= 0 && at < used {
			flipped := slices.Clone(data)
			flipped[at] ^= 1
			harmed[fmt.Sprint("flipped at ", at)], harmed[fmt.Sprint("cut at ", at)] = flipped, data[:at]
		}
	}
	return harmed
}

// startOn opens the last image with one file replaced. It reports whether the store opens, and whether it then has all that it acknowledged.
func (l *life) startOn(name string, data, mark []byte) (saved replica.Saved, opens, whole bool) {
	image, config := maps.Clone(l.images[len(l.images)-1]), l.config
	if image[name] = (&fstest.MapFile{Data: data}); data == nil {
		delete(image, name)
	}
	config.Dir, config.MarkFile = l.t.TempDir(), filepath.Join(l.t.TempDir(), "mark")
	require.NoError(l.t, os.CopyFS(config.Dir, image))
	require.NoError(l.t, os.WriteFile(config.MarkFile, mark, 0o600))
	var keys []string
	err := tryStore(config, func(s *Store) {
		saved = s.Open()
		keys = keysOf(s.View(saved.Identity.GetGeneration()))
	})
	if err != nil {
		require.ErrorIs(l.t, err, ErrCorrupt, name)
		return replica.Saved{}, false, false
	}
	for _, entry := range saved.Entries {
		keys = append(keys, keysUpTo(entry.GetIndex()-1, entry.GetIndex())...)
	}
	return saved, true, slices.Equal(keys, keysUpTo(0, l.last)) && saved.Identity.GetTerm() == l.identity.Term
}

// Each file is damaged, shortened, removed and aged in turn, in each kind of state that a crash or a restart can leave.
func TestAHarmedDiskHasAllThatItAcknowledgedOrNoVote(t *testing.T) {
	for _, steps := range []string{"s", "see", "seer", "seerv", "seervc", "seervcc", "secereecrvrv", "seresee"} {
		t.Run(steps, func(t *testing.T) {
			t.Parallel()
			l := live(t, steps)
			mark, err := os.ReadFile(l.config.MarkFile)
			require.NoError(t, err)
			saved, _, whole := l.startOn("no file", nil, mark)
			require.True(t, whole && saved.Proven && !saved.BrokenEnd, "unharmed")
			for name, file := range l.images[len(l.images)-1] {
				for harm, data := range harms(file.Data) {
					if saved, opens, whole := l.startOn(name, data, mark); opens && !whole {
						assert.False(t, saved.Proven, "%s %s votes", name, harm)
						// Nobody has replaced or restored this disk, so after a reboot an operator would vouch for it.
						assert.True(t, saved.Identity == nil || saved.BrokenEnd, "%s %s may be vouched for", name, harm)
					}
				}
				for step, image := range l.images {
					if old := image[name]; old != nil && !bytes.Equal(old.Data, file.Data) {
						saved, _, whole := l.startOn(name, old.Data, mark)
						assert.True(t, whole || !saved.Proven, "%s from step %d votes", name, step)
					}
				}
			}
		})
	}
}
