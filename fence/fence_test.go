package fence

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
)

func pass() error { return nil }

func TestARestartForgetsNoFence(t *testing.T) {
	folder := Folder(t.TempDir())
	const key = "../a/key that is no file name"
	if err := NewGuard(folder).Do(key, 9, pass); err != nil {
		t.Fatal(err)
	}
	guard := NewGuard(folder)
	for fence, want := range map[uint64]error{0: ErrStale, 8: ErrStale, 9: nil} {
		if err := guard.Do(key, fence, pass); !errors.Is(err, want) {
			t.Errorf("fence %d: got %v, want %v", fence, err, want)
		}
	}
	if err := guard.Do("another/key", 1, pass); err != nil {
		t.Errorf("keys are not independent: %v", err)
	}
}

func TestCommandsRunInFenceOrder(t *testing.T) {
	guard := NewGuard(Folder(t.TempDir()))
	var ran []uint64
	var commands sync.WaitGroup
	for i := range uint64(200) {
		commands.Go(func() {
			fence := 1 + i%10
			err := guard.Do("key", fence, func() error { ran = append(ran, fence); return nil })
			if err != nil && !errors.Is(err, ErrStale) {
				t.Error(err)
			}
		})
	}
	commands.Wait()
	if !slices.IsSorted(ran) || ran[len(ran)-1] != 10 {
		t.Errorf("ran %v", ran)
	}
}

func TestNothingRunsWhenTheStoreFails(t *testing.T) {
	damaged := Folder(t.TempDir())
	if err := os.WriteFile(damaged.path("key"), []byte("v2 7\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	unwritable := Folder(t.TempDir())
	if err := os.Mkdir(unwritable.path("key")+".new", 0o700); err != nil {
		t.Fatal(err)
	}
	for _, folder := range []Folder{damaged, unwritable, Folder(filepath.Join(t.TempDir(), "missing"))} {
		err := NewGuard(folder).Do("key", 8, func() error { t.Errorf("%s: the command ran", folder); return nil })
		if err == nil {
			t.Errorf("%s: no error", folder)
		}
	}
}
