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

func TestADamagedFileIsAnError(t *testing.T) {
	folder := Folder(t.TempDir())
	if err := folder.Save("key", 100); err != nil {
		t.Fatal(err)
	}
	whole, err := os.ReadFile(folder.path("key"))
	if err != nil {
		t.Fatal(err)
	}
	damages := [][]byte{[]byte("v1 10"), []byte("v1 10\x00\n"), []byte("v1 000\n")}
	for i := range whole {
		damages = append(damages, whole[:i])
		for bit := range 8 {
			flipped := slices.Clone(whole)
			flipped[i] ^= 1 << bit
			damages = append(damages, flipped)
		}
	}
	for _, damaged := range damages {
		if fence, err := loadFrom(t, folder, damaged); err == nil {
			t.Errorf("%q is read as %d", damaged, fence)
		}
	}
}

func TestAFileOfTheFirstFormatIsRead(t *testing.T) {
	if fence, err := loadFrom(t, Folder(t.TempDir()), []byte("v1 100\n")); fence != 100 || err != nil {
		t.Errorf("got %d, %v", fence, err)
	}
}

func loadFrom(t *testing.T, folder Folder, content []byte) (uint64, error) {
	if err := os.WriteFile(folder.path("key"), content, 0o600); err != nil {
		t.Fatal(err)
	}
	return folder.Load("key")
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
