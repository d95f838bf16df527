// Package backupfile writes and reads the file of a backup, and keeps the ledger of generations.
//
//	"kestrel-backup 1\n" | BackupFrame, each after its length as a varint ... | SHA-256 of all before
//
// The frames are the pages of each home in turn, and last the summary.
package backupfile

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/golang/snappy"
	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/encoding/protodelim"

	"example.com/kestrel/api/kestrelv1"
	"example.com/kestrel/internal/shared/durable"
	"example.com/kestrel/internal/shared/limits"
)

const (
	magic  = "kestrel-backup "
	header = magic + "1\n"
	// followedHeader differs only so that older releases refuse the file.
	followedHeader = magic + "F\n"
	// maxFrameBytes fits a page, and the summary of as many homes as a fleet may have.
	maxFrameBytes = 32 << 20
	// PageRecords bounds a page as it is restored. In a file it ends by bytes alone, and so may have more
	// small records than a node takes fields in a request.
	PageRecords = 4096
)

// ErrDamaged says that a file is not a whole backup that this release can read.
var ErrDamaged = errors.New("not a usable backup")

// Write saves a backup's stream. The file appears only once it is whole and synced, and never
// replaces another. It holds every value, so only its owner may read it.
func Write(path string, receive func() (*kestrelv1.BackupFrame, error)) error {
	return WriteAfter(path, receive, nil)
}

// WriteAfter is Write, but the file appears only once a last step, if there is one, has succeeded with its source.
func WriteAfter(path string, receive func() (*kestrelv1.BackupFrame, error), last func(source uint64) error) error {
	if _, err := os.Lstat(path); err == nil {
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(filepath.Dir(path)), renameio.WithStaticPermissions(0o600))
	if err != nil {
		return err
	}
	defer file.Cleanup() //nolint:errcheck // At worst a temporary name stays.
	if err := copyFrames(file.File, receive); err != nil {
		return err
	}
	if err := file.Sync(); err != nil {
		return err
	}
	written, err := verify(file.File)
	if err != nil {
		return fmt.Errorf("read the backup back: %w", err)
	}
	if last != nil {
		if err := last(written.Source); err != nil {
			return err
		}
	}
	if err := publish(file, path); err != nil {
		return err
	}
	return durable.Sync(filepath.Dir(path))
}

// publish names a file unless the name is taken, as by a backup that began later and ended first.
func publish(file *renameio.PendingFile, path string) error {
	switch err := os.Link(file.Name(), path); {
	case err == nil:
		return file.Cleanup()
	case errors.Is(err, fs.ErrExist):
		return fmt.Errorf("%s: %w", path, fs.ErrExist)
	}
	// The file system has no hard links, so an empty file holds the name for a moment.
	holder, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL|os.O_WRONLY, 0o600)
	if err != nil {
		return err
	}
	if err := errors.Join(holder.Close(), file.CloseAtomicallyReplace()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

func copyFrames(file *os.File, receive func() (*kestrelv1.BackupFrame, error)) error {
	sum := sha256.New().(hash.Cloner)
	if _, err := io.WriteString(io.MultiWriter(file, sum), header); err != nil {
		return err
	}
	committed := int64(len(header))
	committedSum, err := sum.Clone()
	for err == nil {
		var frame *kestrelv1.BackupFrame
		if frame, err = receive(); err != nil {
			break
		}
		switch frame.Kind.(type) {
		case *kestrelv1.BackupFrame_Commit:
			if committed, err = file.Seek(0, io.SeekCurrent); err == nil {
				committedSum, err = sum.Clone()
			}
		case *kestrelv1.BackupFrame_Rewind:
			if _, err = file.Seek(committed, io.SeekStart); err == nil {
				sum, err = committedSum.Clone()
			}
			err = errors.Join(err, file.Truncate(committed))
		default:
			if _, err = protodelim.MarshalTo(io.MultiWriter(file, sum), frame); err == nil && frame.GetSummary() != nil {
				return seal(file, sum, frame.GetSummary())
			}
		}
	}
	return err
}

// seal ends a file with its checksum, and gives it the header that its summary asks for.
func seal(file *os.File, sum hash.Hash, summary *kestrelv1.BackupSummary) error {
	if summary.BarsOldReaders && summary.WithChanges {
		if _, err := file.WriteAt([]byte(followedHeader), 0); err != nil {
			return err
		}
		sum.Reset()
		if _, err := io.Copy(sum, from(file, 0)); err != nil {
			return err
		}
	}
	_, err := file.Write(sum.Sum(nil))
	return err
}

// File is a backup that has been checked from its first byte to its last.
type File struct {
	Summary *kestrelv1.BackupSummary
	// Source names the backup by its contents. It is never zero.
	Source uint64
	file   *os.File
	// length leaves out the checksum.
	length int64
}

// Open checks a backup. Its error wraps ErrDamaged unless the file could not be read at all.
func Open(path string) (*File, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	f, err := verify(file)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return f, nil
}

// Close releases the file.
func (f *File) Close() error { return f.file.Close() }

func damagedf(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

func verify(file *os.File) (*File, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	f := &File{file: file, length: info.Size() - sha256.Size}
	start := make([]byte, len(header))
	switch _, err := file.ReadAt(start, 0); {
	case err != nil && !errors.Is(err, io.EOF):
		return nil, err
	case !strings.HasPrefix(string(start), magic):
		return nil, damagedf("it does not start like one")
	case f.length < int64(len(header)):
		return nil, damagedf("it is cut short")
	case string(start) != header && string(start) != followedHeader:
		return nil, damagedf("this release reads only the formats %q and %q", strings.TrimSpace(header), strings.TrimSpace(followedHeader))
	}
	sum, recorded := sha256.New(), make([]byte, sha256.Size)
	_, sumErr := io.Copy(sum, io.NewSectionReader(file, 0, f.length))
	if _, err := file.ReadAt(recorded, f.length); err != nil || sumErr != nil {
		return nil, errors.Join(sumErr, err)
	}
	if !bytes.Equal(recorded, sum.Sum(nil)) {
		return nil, damagedf("its checksum is wrong, so it is damaged or cut short")
	}
	f.Source = binary.BigEndian.Uint64(recorded) | 1
	if err := f.checkPages(); err != nil {
		return nil, err
	}
	markLost(f.Summary)
	return f, nil
}

// lostInWarning finds the homes that a salvage of 0.3.0 could not read. It saved them as empty ones.
var lostInWarning = regexp.MustCompile(`^home (\S+) (?:loses ALL its records|is saved empty):`)

func markLost(summary *kestrelv1.BackupSummary) {
	lost := map[string]bool{}
	for _, warning := range summary.Warnings {
		if match := lostInWarning.FindStringSubmatch(warning); match != nil {
			lost[match[1]] = true
		}
	}
	for _, home := range summary.Homes {
		home.Lost = home.Lost || lost[home.Name] && home.Records == 0
	}
}

// checkPages makes sure that the cells will take every page, and that the pages are the summary's.
func (f *File) checkPages() (err error) {
	counts, last, fence := map[string]*kestrelv1.BackupHome{}, &kestrelv1.BackupPage{}, uint64(0)
	holderless := 0
	f.Summary, err = f.read(func(page *kestrelv1.BackupPage) error {
		if _, seen := counts[page.Home]; page.After != last.Next || seen != (page.After != "") || seen && page.Home != last.Home {
			return damagedf("a page of home %q is out of order", page.Home)
		}
		key, count := page.After, cmp.Or(counts[page.Home], &kestrelv1.BackupHome{})
		for _, record := range page.Records {
			if home, err := limits.Home(record.Key); err != nil || home != page.Home || record.Key <= key || limits.Value(record.Value) != nil {
				return damagedf("record %q is malformed or out of place", record.Key)
			}
			key, fence = record.Key, max(fence, record.Fence)
			count.Records++
			if record.Bundle != "" && record.Lot == 0 {
				holderless++
			}
		}
		count.StoredBytes += storedBytes(page)
		if page.Next != "" && (page.Next != key || len(page.Records) == 0) {
			return damagedf("a page of home %q ends wrongly", page.Home)
		}
		counts[page.Home], last = count, page
		return nil
	})
	if err != nil {
		return err
	}
	for _, home := range f.Summary.Homes {
		count := counts[home.Name]
		if count == nil || count.Records != home.Records {
			return damagedf("home %q is not as the summary says", home.Name)
		}
		home.StoredBytes = count.StoredBytes
		delete(counts, home.Name)
	}
	if len(counts) > 0 || last.Next != "" || fence > f.Summary.Fence {
		return damagedf("the pages are not as the summary says")
	}
	if holderless > 1 {
		f.Summary.Warnings = append(f.Summary.Warnings, fmt.Sprintf(
			"the file does not say who held %d records in bundles: those of one home, pool and label come back as one bundle", holderless))
	}
	return nil
}

// storedBytes compresses a page as a node's store does. That uses smaller blocks, and so needs somewhat more.
func storedBytes(page *kestrelv1.BackupPage) uint64 {
	if len(page.Records) == 0 {
		return 0
	}
	encoded, _ := page.MarshalVT() // Generated encoders do not fail.
	return uint64(len(snappy.Encode(nil, encoded)))
}

// Pages visits every page in order, cut to at most PageRecords. The cuts are the same each time.
func (f *File) Pages(visit func(*kestrelv1.BackupPage) error) error {
	_, err := f.read(func(page *kestrelv1.BackupPage) error {
		for len(page.Records) > PageRecords {
			part := &kestrelv1.BackupPage{Home: page.Home, After: page.After, Next: page.Records[PageRecords-1].Key, Records: page.Records[:PageRecords]}
			if err := visit(part); err != nil {
				return err
			}
			page.After, page.Records = part.Next, page.Records[PageRecords:]
		}
		return visit(page)
	})
	return err
}

func (f *File) read(visit func(*kestrelv1.BackupPage) error) (*kestrelv1.BackupSummary, error) {
	frames := bufio.NewReader(io.NewSectionReader(f.file, int64(len(header)), f.length-int64(len(header))))
	for {
		frame := &kestrelv1.BackupFrame{}
		if err := (protodelim.UnmarshalOptions{MaxSize: maxFrameBytes}).UnmarshalFrom(frames, frame); err != nil {
			return nil, damagedf("%v", err)
		}
		if page := frame.GetPage(); page != nil {
			if err := visit(page); err != nil {
				return nil, err
			}
			continue
		}
		if _, err := frames.Peek(1); frame.GetSummary() == nil || !errors.Is(err, io.EOF) {
			return nil, damagedf("it does not end with its summary")
		}
		return frame.GetSummary(), nil
	}
}
