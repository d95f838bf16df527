// Package durable changes files and directories so that a power cut after the call undoes nothing.
package durable

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"

	"github.com/google/renameio/v2"
)

// Observer is told of each path that has been synced. Only a test sets it.
var Observer atomic.Pointer[func(path string)]

// Sync makes a file, or the entries of a directory, durable.
func Sync(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	err = errors.Join(file.Sync(), file.Close())
	if observe := Observer.Load(); observe != nil && err == nil {
		(*observe)(path)
	}
	return err
}

// WriteFile replaces a file atomically. One that exists keeps its mode.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	if err := renameio.WriteFile(path, data, mode, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return Sync(filepath.Dir(path))
}

// Mkdir creates a directory for its owner alone. It is fs.ErrExist if the name is taken.
func Mkdir(dir string) error {
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return Sync(parent(dir))
}

// MkdirAll creates a directory and its parents, as far as they are missing.
func MkdirAll(dir string) error {
	err := Mkdir(dir)
	if above := parent(dir); errors.Is(err, fs.ErrNotExist) && above != filepath.Clean(dir) {
		if err = MkdirAll(above); err == nil {
			err = Mkdir(dir)
		}
	}
	if info, _ := os.Stat(dir); errors.Is(err, fs.ErrExist) && info != nil && info.IsDir() {
		return nil
	}
	return err
}

func parent(dir string) string { return filepath.Dir(filepath.Clean(dir)) }
