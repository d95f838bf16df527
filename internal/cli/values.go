package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"example.com/kestrel/client"
	"example.com/kestrel/internal/config/yamlfile"
)

// valuesSettle is how long a file with no values must have stayed so, unless it has been renamed into place.
const valuesSettle = 5 * time.Second

var errUnsettled = errors.New("it has no values, but may be being written; {} says that there are none")

// valuesFile is an agent's --values. One that `probe > file` is still writing says nothing of the host, so no report is made from it.
type valuesFile struct {
	id, path string
	// last is the file as it was when it was last accepted, and hadValues whether it had any then.
	last      fs.FileInfo
	hadValues bool
	// blank is the file in which the last read found no values, and blankWas how it was then. It is open so that it can be examined once replaced.
	blank    *os.File
	blankWas fs.FileInfo
}

func (f *valuesFile) read() (client.HostReport, error) {
	before, err := os.Stat(f.path)
	if err != nil {
		return client.HostReport{}, err
	}
	endedBlank := f.closeBlank(before)
	report, err := readValues(f.id, f.path)
	if errors.Is(err, yamlfile.ErrEmpty) {
		f.blank, _ = os.Open(f.path)
		f.blankWas = before
		if after, err := os.Stat(f.path); err != nil || !unchanged(before, after) || !endedBlank && !f.meansNoValues(before) {
			return report, fmt.Errorf("%s: %w", f.path, errUnsettled)
		}
	} else if err != nil {
		return report, err
	}
	f.last, f.hadValues = before, err == nil
	return report, nil
}

// closeBlank reports whether the blank file has been replaced without gaining values, so that its probe had none.
func (f *valuesFile) closeBlank(current fs.FileInfo) bool {
	if f.blank == nil {
		return false
	}
	final, err := f.blank.Stat()
	_ = f.blank.Close()
	f.blank = nil
	return err == nil && unchanged(f.blankWas, final) && !os.SameFile(final, current)
}

func unchanged(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

func (f *valuesFile) meansNoValues(file fs.FileInfo) bool {
	inPlace := os.SameFile(f.last, file)
	switch {
	case unchanged(f.last, file), f.last != nil && !inPlace && file.Size() > 0:
		return true
	case f.hadValues && inPlace && file.Size() == 0:
		// However slow the probe is.
		return false
	}
	return time.Since(file.ModTime()).Abs() >= valuesSettle
}
