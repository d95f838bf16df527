package launch

import (
	"bytes"
	"fmt"
	"os"

	"example.com/kestrel/internal/config"
)

// Backdate gives the site the configuration that release 0.3.0 would have written, so that it can
// run that release, or open a disk of it.
func (s *Site) Backdate() error {
	path := s.cluster.Files.Config(s.Name)
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return os.WriteFile(path, bytes.Replace(text, fmt.Appendf(nil, "version: %d\n", config.StampedVersion), []byte("version: 1\n"), 1), 0o600)
}
