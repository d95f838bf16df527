package drill

import (
	"archive/zip"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"sync"

	"github.com/google/renameio/v2"

	"example.com/kestrel/internal/lab/history"
	"example.com/kestrel/internal/lab/searchcheck"
)

// pack makes a directory small enough to send to every machine.
func pack(dir string) ([]byte, error) {
	var packed bytes.Buffer
	archive := zip.NewWriter(&packed)
	err := errors.Join(archive.AddFS(os.DirFS(dir)), archive.Close())
	return packed.Bytes(), err
}

// unpack writes nothing outside dir, and replaces no file.
func unpack(dir string, packed []byte) error {
	archive, err := zip.NewReader(bytes.NewReader(packed), int64(len(packed)))
	if err != nil {
		return err
	}
	return errors.Join(os.MkdirAll(dir, 0o700), os.CopyFS(dir, archive))
}

// sealHistories ends the histories of a load that died, so that the others' can still be checked.
func (m *member) sealHistories() (problems error) {
	seal := func(file string, salvage func(path string, out io.Writer) error) {
		var whole bytes.Buffer
		path := filepath.Join(m.Dir, file)
		if err := salvage(path, &whole); err != nil {
			problems = errors.Join(problems, fmt.Errorf("%s: %w", incomplete, err), renameio.WriteFile(path, whole.Bytes(), 0o600))
		}
	}
	seal(historyFile, func(path string, out io.Writer) error {
		writer := history.NewWriter(out)
		return errors.Join(history.ScanFiles([]string{path}, writer.Add), writer.Close())
	})
	if m.Plan.Workload.Searches() {
		seal(searchFile, searchcheck.Salvage)
	}
	return problems
}

// incomplete begins the problem of a history that is lost in whole or part.
const incomplete = "a history is incomplete, which can cause false findings"

func (m *member) sendFiles(w http.ResponseWriter, _ *http.Request) {
	archive := zip.NewWriter(w)
	for _, name := range []string{historyFile, searchFile, problemsFile} {
		content, err := os.ReadFile(filepath.Join(m.Dir, name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		entry, entryErr := archive.CreateHeader(&zip.FileHeader{Name: name})
		if err != nil || entryErr != nil {
			return // The checker finds that the archive has no end.
		}
		_, _ = entry.Write(content)
	}
	_ = archive.Close()
}

// gather copies other machines' histories for the check, and names the machines that did not give theirs.
func (m *member) gather(ctx context.Context, hosts []string) (missing []string, problems error) {
	var (
		mutex    sync.Mutex
		fetching sync.WaitGroup
	)
	peers := newCaller(m.FleetPlan, m.addrs[m.Host])
	defer peers.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, m.StepLimit)
	defer cancel()
	for _, host := range hosts {
		fetching.Go(func() {
			if err := m.fetchFiles(ctx, peers, host); err != nil {
				mutex.Lock()
				defer mutex.Unlock()
				missing, problems = append(missing, host), errors.Join(problems, fmt.Errorf("%s: from %s: %w", incomplete, host, err))
			}
		})
	}
	fetching.Wait()
	return missing, problems
}

func (m *member) fetchFiles(ctx context.Context, peers caller, host string) error {
	if _, listed := m.addrs[host]; !listed {
		return errors.New("it is no machine of this drill")
	}
	body, err := peers.post(ctx, host, filesPath, nil)
	if err != nil {
		return err
	}
	defer body.Close()
	packed, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return unpack(filepath.Join(m.Dir, copiesDir, host), packed)
}
