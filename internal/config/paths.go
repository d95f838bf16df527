package config

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
)

// unexpanded matches what a shell or a template should have replaced: ~, $HOME, ${HOME}, $(HOME) and {{ home }}.
var unexpanded = regexp.MustCompile(`^~[^/]*|\$[A-Za-z_]\w*|\$[{(][^/]*|\{\{[^/]*`)

// CheckPath refuses a path that would be taken letter for letter, although its author meant it to be expanded.
func CheckPath(path string) error {
	if part := unexpanded.FindString(path); part != "" {
		return fmt.Errorf("%s has %s, which Kestrel does not expand: write the path in full", path, part)
	}
	return nil
}

// resolve checks a path of the file, and makes it absolute.
func resolve(base string, path *string) error {
	err := CheckPath(*path)
	if !filepath.IsAbs(*path) {
		*path = filepath.Join(base, *path)
	}
	if err == nil {
		return nil
	}
	if _, missing := os.Lstat(*path); missing == nil {
		return fmt.Errorf("%w, and move %s there", err, *path)
	}
	return err
}
