package packaging

import (
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

func read(t *testing.T, file string) string {
	text, err := os.ReadFile(file)
	require.NoError(t, err)
	return string(text)
}

func TestManifestsNameTheReleasesImage(t *testing.T) {
	version := regexp.MustCompile(`(?m)^## (\d\S*)`).FindStringSubmatch(read(t, "../CHANGELOG.md"))[1]
	for _, file := range []string{"kubernetes/site.yaml", "kubernetes/format.yaml", "../docs/containers.md"} {
		require.Contains(t, read(t, file), "localhost/kestrel:"+version, file)
	}
}

// Either mistake can lose saved writes. check-kubernetes.sh tries the manifest itself.
func TestSiteKeepsMarksInTheHostsMemoryAndNeverFormats(t *testing.T) {
	site := read(t, "kubernetes/site.yaml")
	require.Contains(t, site, "{name: marks, mountPath: /dev/shm}")
	require.Contains(t, site, "{name: marks, hostPath: {path: /dev/shm,")
	require.NotContains(t, site, "format")
}
