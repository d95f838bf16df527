// Package residence finds out on which sites' disks a value lies.
package residence

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"example.com/kestrel/internal/lab/launch"
)

// Mark is for a test to put in its values and keys. No part of it repeats, so a compressed block that has it has it once as it is.
const Mark = "q7Zx-K2vW9pLm4Tb"

// Holders lists the sites that have the mark in any file of their data folders. The nodes may be running.
func Holders(sites []*launch.Site) (holders []*launch.Site, err error) {
	for _, site := range sites {
		found := false
		err = errors.Join(err, filepath.WalkDir(site.DataDir, func(path string, entry fs.DirEntry, err error) error {
			var data []byte
			if err == nil && entry.Type().IsRegular() && !found {
				data, err = os.ReadFile(path)
				found = bytes.Contains(data, []byte(Mark))
			}
			if errors.Is(err, fs.ErrNotExist) {
				return nil
			}
			return err
		}))
		if found {
			holders = append(holders, site)
		}
	}
	return holders, err
}
