// Package packaging holds the test of the manual's links, in the checkout and as it is installed.
package packaging

import (
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"
)

var (
	code        = regexp.MustCompile("(?ms)^```.*?^```")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.*)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func prose(t *testing.T, tree fs.FS, page string) string {
	text, err := fs.ReadFile(tree, page)
	require.NoError(t, err)
	return code.ReplaceAllString(string(text), "")
}

func hasAnchor(text, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(text, -1), func(match []string) bool {
		return anchor == strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-")
	})
}

func leadsSomewhere(t *testing.T, tree fs.FS, page, target string) bool {
	file, anchor, _ := strings.Cut(target, "#")
	if file != "" {
		page = path.Join(path.Dir(page), file)
	}
	if _, err := fs.Stat(tree, page); err != nil {
		return false
	}
	return anchor == "" || hasAnchor(prose(t, tree, page), anchor)
}

// deadLinks lists the relative links in a tree's pages that lead to no file or heading.
func deadLinks(t *testing.T, tree fs.FS) (dead []string) {
	require.NoError(t, fs.WalkDir(tree, ".", func(page string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		if entry.IsDir() && page != "." && (entry.Name()[0] == '.' || page == "bin" || page == "dist") {
			return fs.SkipDir
		}
		if path.Ext(page) != ".md" {
			return nil
		}
		for _, match := range link.FindAllStringSubmatch(prose(t, tree, page), -1) {
			if target := match[1]; !strings.Contains(target, "://") && !leadsSomewhere(t, tree, page, target) {
				dead = append(dead, page+": "+target)
			}
		}
		return nil
	}))
	return dead
}

func TestLinksInTheCheckout(t *testing.T) {
	require.Empty(t, deadLinks(t, os.DirFS("..")))
}

func TestLinksInTheInstalledCopy(t *testing.T) {
	dir := t.TempDir()
	out, err := exec.Command("./manual.sh", dir).CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.FileExists(t, dir+"/docs/deployment.md")
	require.Empty(t, deadLinks(t, os.DirFS(dir)))
	for _, library := range []string{"python/pyproject.toml", "python/kestrel/sidecar", "java/pom.xml", "java/src/main/java/com/example/kestrel/Client.java"} {
		_, err := os.Stat(path.Join(dir, library))
		require.NoError(t, err, "the examples need it")
	}
}

func TestDeadLinksAreFound(t *testing.T) {
	require.Equal(t, []string{"docs/a.md: gone.md", "docs/a.md: ../b.md#gone"}, deadLinks(t, fstest.MapFS{
		"b.md":      {Data: []byte("## 3. Start `kestrel`\n")},
		"docs/a.md": {Data: []byte("# A\n[a](#a) [b](../b.md#3-start-kestrel) [c](gone.md) [d](../b.md#gone)\n")},
	}))
}
